package dev.wildhearth.examples.auction;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.world.NaturalBlocks;

/** Auctions, paid in gold ore. Every integer in a payload, reply or message is big-endian. */
public final class AuctionPlugin implements GamePlugin {
    public static final int OPEN_ACTION_ID = 1700;
    public static final int BID_ACTION_ID = 1701;
    public static final int COLLECT_ACTION_ID = 1702;
    public static final int SETTLEMENT_RULE_ID = 1703;
    public static final int LIST_QUERY_ID = 1704;
    private static final int PROTECTION_RULE_ID = 1705;
    private static final int ERASE_RULE_ID = 1706;

    /** To a player who was outbid. The payload is the {@link Auction}. */
    public static final String OUTBID_TOPIC = "auction/outbid";

    /** To the seller and the winner. The payload is the {@link Auction}. */
    public static final String ENDED_TOPIC = "auction/ended";

    public static final int CURRENCY = NaturalBlocks.GOLD_ORE;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(OPEN_ACTION_ID, new OpenAuction());
        registry.addAction(BID_ACTION_ID, new PlaceBid());
        registry.addAction(COLLECT_ACTION_ID, new Mailbox());
        registry.addMachine(SETTLEMENT_RULE_ID, new SettleAuctions());
        registry.addInterceptor(PROTECTION_RULE_ID, SettleAuctions::protectMachine);
        registry.addEraseRule(ERASE_RULE_ID, Mailbox::destroyMailbox);
        registry.addQuery(LIST_QUERY_ID, new ListAuctions());
    }
}
