package dev.wildhearth.bench.bot;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.game.TradeOffer;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One bot's offers, and its acceptance of others' offers. A trade is reported in the group of the player who offered. */
final class TradeBehaviour {
    private static final String OFFER_KEY_PREFIX = "client/trade/";

    /** A second offer to one partner within this time could replace the first before it is accepted. */
    private static final long RECENT_OFFER_MICROS = 1_000_000;

    private final BotSession session;
    private final Long2LongOpenHashMap offerTimesByRecipient = new Long2LongOpenHashMap(2);

    /** A reconnection delivers the pending offers again. */
    private final Long2LongOpenHashMap acceptedOfferIdsBySender = new Long2LongOpenHashMap(2);

    TradeBehaviour(BotSession session) {
        this.session = session;
    }

    boolean offerTrade(Action action, ScheduledEdit edit) {
        forgetOldOffers(edit.scheduledMicros());
        Function<Predicate<Player>, Optional<Player>> choose =
                filter -> session.shard().targets().choosePartner(session.createChooser(edit), action.target(), filter);
        Optional<Player> partner = choose.apply(player -> !offerTimesByRecipient.containsKey(player.getId()))
                .or(() -> choose.apply(_ -> true));
        partner.ifPresent(recipient -> sendOffer(recipient, action, edit));
        return partner.isPresent();
    }

    void applyData(DataEntry entry) {
        if (!entry.getKey().startsWith(OFFER_KEY_PREFIX) || entry.getValue().isEmpty()) {
            return;
        }
        try {
            TradeOffer offer = TradeOffer.parseFrom(entry.getValue());
            if (acceptedOfferIdsBySender.put(offer.getSenderId(), offer.getOfferId()) != offer.getOfferId()) {
                session.shard()
                        .population()
                        .findPlayer(offer.getSenderId())
                        .ifPresent(sender -> acceptOffer(sender, offer));
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("malformed trade offer: key=" + entry.getKey(), exception);
        }
    }

    /** The accepting request is timed. An offer is reported only if it is not saved, which ends the trade. */
    private void sendOffer(Player recipient, Action action, ScheduledEdit edit) {
        int itemCount = Math.max(1, action.itemCount().drawCount(session.random()));
        List<Items> offered =
                session.inventory().chooseItems(itemCount, Stock.UNIQUE_ITEM_TYPE, session.random()).stream()
                        .toList();
        List<Items> requested = session
                .shard()
                .population()
                .getLayout()
                .computeInventory(recipient.index())
                .drawItems(itemCount, session.random())
                .stream()
                .toList();
        offerTimesByRecipient.put(recipient.getId(), edit.scheduledMicros());
        offered.forEach(session.inventory()::reserveItems);
        session.client().submit(Actions.offerTrade(recipient.getId(), offered, requested), result -> {
            session.shard()
                    .scheduler()
                    .schedule(
                            Duration.ofNanos(RECENT_OFFER_MICROS * 1000),
                            () -> offered.forEach(session.inventory()::releaseItems));
            if (!result.isSaved()) {
                session.shard().recorder().recordEdit(edit, result);
            }
        });
    }

    private void acceptOffer(Player sender, TradeOffer offer) {
        long nowMicros = session.shard().clock().getMicros();
        Optional<Phase> phase = session.shard().population().getScenario().findPhaseAt(nowMicros / 1e6);
        if (phase.isEmpty()) {
            return;
        }
        session.submitEdit(
                new ScheduledEdit(nowMicros, sender.groupIndex(), Action.Type.TRADE, List.of()),
                Actions.acceptTrade(offer.getSenderId(), offer.getOfferId()),
                _ -> {});
        forgetOldOffers(nowMicros);
        if (!offerTimesByRecipient.containsKey(sender.getId())) {
            inferAction(sender.group(), phase.get())
                    .filter(action -> session.random().nextDouble() < action.reciprocalProbability())
                    .ifPresent(action -> sendOffer(
                            sender,
                            action,
                            new ScheduledEdit(nowMicros, session.player().groupIndex(), Action.Type.TRADE, List.of())));
        }
    }

    /** Draws one of the actions by which {@code senderGroup} may have made an offer to this player. */
    private Optional<Action> inferAction(Group senderGroup, Phase phase) {
        Stream<Action> burstActions = phase.bursts().stream()
                .filter(burst -> burst.groups().contains(senderGroup.name()))
                .map(Phase.Burst::action);
        List<Action> trades = Stream.concat(phase.getActions(senderGroup).stream(), burstActions)
                .filter(action -> action.type() == Action.Type.TRADE
                        && action.target()
                                .group()
                                .map(session.player().group().name()::equals)
                                .orElse(true))
                .toList();
        return Action.drawAction(trades, session.random());
    }

    private void forgetOldOffers(long nowMicros) {
        offerTimesByRecipient.values().removeIf((long offerMicros) -> offerMicros < nowMicros - RECENT_OFFER_MICROS);
    }
}
