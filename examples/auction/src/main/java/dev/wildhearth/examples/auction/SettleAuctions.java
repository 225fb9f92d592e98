package dev.wildhearth.examples.auction;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One machine that ends the auctions that are due, whether or not their players are online. */
final class SettleAuctions implements Rule<byte[], MachineTransaction> {

    private static final int PERIOD_TICKS = 20;
    private static final int MAX_AUCTIONS_PER_STEP = 16;
    private static final long OVERDUE_MILLIS = 2000;

    /**
     * Starts the machine unless it runs, and returns whether it did. It takes the first position of the world's bottom
     * layer that has no machine.
     */
    static boolean startMachine(Transaction transaction) {
        var positions = IntStream.range(0, BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE)
                .mapToObj(index ->
                        new BlockPosition(index % BlockPosition.CHUNK_SIDE, 0, index / BlockPosition.CHUNK_SIDE))
                .toList();
        if (positions.stream().map(transaction::findMachine).anyMatch(SettleAuctions::isSettlement)) {
            return false;
        }
        transaction.setMachine(
                positions.stream()
                        .filter(position -> transaction.findMachine(position).isEmpty())
                        .findFirst()
                        .orElse(positions.getFirst()),
                new Machine(
                        AuctionPlugin.SETTLEMENT_RULE_ID,
                        "auction",
                        new Machine.Schedule(PERIOD_TICKS, 0),
                        new byte[0]));
        return true;
    }

    /** Keeps players from removing the machine with its block, in a world without bedrock. */
    static void protectMachine(List<WorldChange> changes, InterceptorTransaction transaction) {
        for (WorldChange change : changes) {
            if (change instanceof WorldChange.MachineChange machine
                    && isSettlement(machine.previousMachine())
                    && transaction
                            .findActor()
                            .filter(actor -> actor.hasPermission(Actor.ADMIN_PERMISSION))
                            .isEmpty()) {
                throw new RejectionException("machine settles auctions: position=" + change.position());
            }
        }
    }

    private static boolean isSettlement(Optional<Machine> machine) {
        return machine.isPresent() && machine.get().ruleId() == AuctionPlugin.SETTLEMENT_RULE_ID;
    }

    /** The seller whose edit started the machine would otherwise own every settlement, for undo and bans. */
    @Override
    public OptionalLong findOwner(byte[] payload) {
        return OptionalLong.of(ContainerSpec.NO_OWNER);
    }

    @Override
    public byte[] decodePayload(byte[] payload) {
        return payload;
    }

    @Override
    public void apply(byte[] payload, MachineTransaction transaction) {
        CustomData index = transaction.getRecord(Auction.INDEX_NAME).getData();
        String firstOpenKey = Auction.getFirstIndexKey(Auction.getWorldMillis(transaction) + 1);
        List<String> dueKeys = index.listKeys(Auction.INDEX_KEY_PREFIX).stream()
                .takeWhile(key -> key.compareTo(firstOpenKey) < 0)
                .toList();
        for (String key : selectKeys(dueKeys, transaction)) {
            index.removeValue(key);
            settleAuction(Auction.getRecordName(Auction.parseId(key)), index, transaction);
        }
    }

    /**
     * Selects the oldest auctions. A step is atomic, so one of them can block the others, as when an undo has paused its
     * seller. While one is overdue, every second step therefore selects a random range of up to 1, 4 or 16.
     */
    private static List<String> selectKeys(List<String> dueKeys, MachineTransaction transaction) {
        String firstRecentKey = Auction.getFirstIndexKey(Auction.getWorldMillis(transaction) - OVERDUE_MILLIS);
        if (dueKeys.isEmpty()
                || dueKeys.getFirst().compareTo(firstRecentKey) >= 0
                || transaction.getTick() / PERIOD_TICKS % 2 == 0) {
            return dueKeys.stream().limit(MAX_AUCTIONS_PER_STEP).toList();
        }
        var random = new SplittableRandom(transaction.getTick());
        return dueKeys.stream()
                .skip(random.nextInt(dueKeys.size()))
                .limit(MAX_AUCTIONS_PER_STEP >> (2 * random.nextInt(3)))
                .toList();
    }

    /** Delivers what the escrow holds, so that one incomplete auction cannot reject the step of all. */
    private static void settleAuction(String recordName, CustomData index, Transaction transaction) {
        NamedRecord auctionRecord = transaction.findRecord(recordName).orElse(null);
        if (auctionRecord == null) {
            return;
        }
        Auction auction = Auction.loadFrom(auctionRecord);
        index.removeValue(auction.getSellerKey());
        Inventory escrow = auctionRecord.getContainer(Auction.ESCROW);
        ItemStack lot =
                auction.lot().withCount((int) Math.min(auction.lot().count(), escrow.countItems(auction.lot())));
        escrow.removeItems(lot);
        boolean hasBid = auction.bidderId() != 0;
        boolean isSold =
                hasBid && lot.equals(auction.lot()) && escrow.countItems(auction.getPayment()) >= auction.price();
        Mailbox.deliverItems(transaction, isSold ? auction.bidderId() : auction.sellerId(), lot);
        for (ItemStack payment : transaction.removeRecord(recordName)) {
            Mailbox.deliverItems(transaction, hasBid && !isSold ? auction.bidderId() : auction.sellerId(), payment);
        }
        if (!isSold) {
            auction = new Auction(
                    auction.id(), auction.sellerId(), auction.lot(), auction.endMillis(), 0, auction.price());
        } else {
            transaction.sendMessage(
                    Audience.ofPlayer(auction.bidderId()), AuctionPlugin.ENDED_TOPIC, auction.toBytes());
        }
        transaction.sendMessage(Audience.ofPlayer(auction.sellerId()), AuctionPlugin.ENDED_TOPIC, auction.toBytes());
    }
}
