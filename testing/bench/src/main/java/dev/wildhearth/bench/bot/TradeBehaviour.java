package dev.wildhearth.bench.bot;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.game.TradeOffer;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One bot's offers, and its acceptance of others' offers. A trade is reported in the group of the player who offered. */
final class TradeBehaviour {
    private static final String OFFER_KEY_PREFIX = "client/trade/";

    /** A second offer to one partner within this time of the longest acceptance delay could replace the first before it is accepted. */
    private static final long RECENT_OFFER_MICROS = 1_000_000;

    /** An offer expires after this time. */
    private static final double MAX_ACCEPT_DELAY_SECONDS = 300;

    private final BotSession session;

    /** By data key: the id of each offer that is in the player's view and awaits its acceptance. */
    private final Map<String, Long> openOfferIds = new HashMap<>(2);

    /** The time until which each partner may still accept this player's last offer. */
    private final Long2LongOpenHashMap offerEndTimesByRecipient = new Long2LongOpenHashMap(2);

    /** A reconnection delivers the pending offers again. */
    private final Long2LongOpenHashMap acceptedOfferIdsBySender = new Long2LongOpenHashMap(2);

    TradeBehaviour(BotSession session) {
        this.session = session;
    }

    boolean offerTrade(Action action, ScheduledEdit edit) {
        forgetOldOffers(edit.scheduledMicros());
        Function<Predicate<Player>, Optional<Player>> choose =
                filter -> session.shard().targets().choosePartner(session.createChooser(edit), action.target(), filter);
        Optional<Player> partner = choose.apply(player -> !offerEndTimesByRecipient.containsKey(player.getId()))
                .or(() -> choose.apply(_ -> true));
        partner.ifPresent(recipient -> sendOffer(recipient, action, edit));
        return partner.isPresent();
    }

    void applyData(DataEntry entry) {
        if (!entry.getKey().startsWith(OFFER_KEY_PREFIX)) {
            return;
        }
        if (entry.getValue().isEmpty()) {
            openOfferIds.remove(entry.getKey());
            return;
        }
        try {
            TradeOffer offer = TradeOffer.parseFrom(entry.getValue());
            if (acceptedOfferIdsBySender.put(offer.getSenderId(), offer.getOfferId()) != offer.getOfferId()) {
                session.shard()
                        .population()
                        .findPlayer(offer.getSenderId())
                        .ifPresent(sender -> answerOffer(sender, entry.getKey(), offer));
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException("malformed trade offer: key=" + entry.getKey(), exception);
        }
    }

    /** The accepting request is timed. An offer has its own latency, and counts as an edit only if it is not saved, which ends the trade. */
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
        long openMicros = RECENT_OFFER_MICROS
                + (long) (1e6 * Math.min(action.acceptDelaySeconds().getUpperBound(), MAX_ACCEPT_DELAY_SECONDS));
        offerEndTimesByRecipient.put(recipient.getId(), edit.scheduledMicros() + openMicros);
        offered.forEach(session.inventory()::reserveItems);
        long submitMicros = session.shard().clock().getMicros();
        session.client().submit(Actions.offerTrade(recipient.getId(), offered, requested), result -> {
            session.tracer().recordTrace(edit, Action.TRADE_OFFER, submitMicros, result);
            session.shard()
                    .scheduler()
                    .schedule(
                            Duration.ofNanos(openMicros * 1000),
                            () -> offered.forEach(session.inventory()::releaseItems));
            session.shard().recorder().recordOffer(session.player(), edit, result);
            if (!result.isSaved()) {
                session.recordEdit(edit, result);
            }
        });
    }

    private void answerOffer(Player sender, String key, TradeOffer offer) {
        RunClock clock = session.shard().clock();
        Optional<Action> action = session.shard()
                .population()
                .getScenario()
                .findPhaseAt(clock.getSeconds())
                .flatMap(phase -> inferAction(sender.group(), phase));
        double delaySeconds = action.map(trade -> trade.acceptDelaySeconds().drawValue(session.random()))
                .orElse(0.0);
        if (delaySeconds == 0) {
            acceptOffer(sender, offer, action, clock.getMicros());
            return;
        }
        openOfferIds.put(key, offer.getOfferId());
        if (delaySeconds < MAX_ACCEPT_DELAY_SECONDS) {
            clock.scheduleAt(clock.getSeconds() + delaySeconds, scheduledMicros -> {
                if (openOfferIds.remove(key, offer.getOfferId())) {
                    acceptOffer(sender, offer, action, scheduledMicros);
                }
            });
        }
    }

    /** The acceptance counts in the sender's group, but under this player's kind, whose connection it measures. */
    private void acceptOffer(Player sender, TradeOffer offer, Optional<Action> offerAction, long scheduledMicros) {
        Scenario scenario = session.shard().population().getScenario();
        if (scenario.findPhaseAt(scheduledMicros / 1e6).isEmpty()) {
            return;
        }
        int sampleGroup = session.player().kind().toSampleGroup(sender.groupIndex(), scenario);
        session.submitEdit(
                new ScheduledEdit(scheduledMicros, sampleGroup, Action.Type.TRADE, List.of()),
                Actions.acceptTrade(offer.getSenderId(), offer.getOfferId()),
                _ -> {});
        forgetOldOffers(scheduledMicros);
        if (!offerEndTimesByRecipient.containsKey(sender.getId())) {
            offerAction
                    .filter(action -> session.random().nextDouble() < action.reciprocalProbability())
                    .ifPresent(action -> sendOffer(
                            sender,
                            action,
                            new ScheduledEdit(
                                    scheduledMicros, session.player().sampleGroup(), Action.Type.TRADE, List.of())));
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
        offerEndTimesByRecipient.values().removeIf((long endMicros) -> endMicros < nowMicros);
    }
}
