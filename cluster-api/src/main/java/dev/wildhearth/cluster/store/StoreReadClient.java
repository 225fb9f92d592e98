package dev.wildhearth.cluster.store;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.store.ReadProtocol.Call;
import dev.wildhearth.cluster.store.ReadProtocol.Result;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from chunk stores in batches. A call goes to one copy, and to the next as soon as that copy refuses it,
 * disconnects or is slow. The first result wins, and a store that lost is avoided for a while.
 */
public final class StoreReadClient implements ResourceReader, MachineIndex {
    private static final Duration SEND_INTERVAL = Duration.ofNanos(500_000);
    private static final Duration HEDGE_CHECK_INTERVAL = Duration.ofMillis(5);
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(15).toNanos();
    private static final long MAX_HEDGE_DELAY_NANOS = Duration.ofMillis(200).toNanos();
    private static final long MIN_REFUSAL_BACKOFF_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MAX_REFUSAL_BACKOFF_NANOS = Duration.ofMillis(500).toNanos();
    private static final long SUSPICION_NANOS = Duration.ofSeconds(2).toNanos();

    /** A newly connected store may have cold caches and uncompiled code, so it gets its partitions over this time. */
    private static final long SLOW_START_NANOS = Duration.ofSeconds(30).toNanos();

    /** The slow start begins after this time, in which a restarted store catches up with the log. */
    private static final long SLOW_START_DELAY_NANOS = Duration.ofSeconds(8).toNanos();

    private static final int LATENCY_SMOOTHING_DIVISOR = 64;
    private static final int HEDGE_LATENCY_MULTIPLIER = 3;

    private static final int MAX_HEDGE_BUDGET = 128;

    /** Limit for each partition, so that one whose copies are all down delays no other. */
    private static final int MAX_ACTIVE_CALLS = 64;

    private final EventLoop loop;
    private final WorldSettings world;
    private final StoreLinks<ReadProtocol.Request, ReadProtocol.Response, Store> links;
    private final Pacer sendPacer;
    private final Pacer hedgePacer;
    private final Metrics.Counter hedgedCalls;
    private final Long2ObjectLinkedOpenHashMap<PendingCall> activeCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final int[] activeCallCounts;
    private final List<ArrayDeque<PendingCall>> queuedCalls;

    private @Nullable AreaWatch areaWatch;
    private long lastCallId;
    private long smoothedLatencyNanos;

    /**
     * The hedges that may still be sent. Each check adds one, and each hedge that wins adds two. So all calls leave one
     * slow store quickly, but few are repeated while all stores are overloaded.
     */
    private int hedgeBudget = MAX_HEDGE_BUDGET;

    public StoreReadClient(NodeContext context, WorldSettings world, PartitionView partitionView) {
        this.world = world;
        loop = context.loop();
        activeCallCounts = new int[world.partitionCount()];
        queuedCalls = Stream.generate(ArrayDeque<PendingCall>::new)
                .limit(world.partitionCount())
                .toList();
        sendPacer = new Pacer(loop, SEND_INTERVAL, this::sendCalls).withName("store_read");
        hedgePacer = new Pacer(loop, HEDGE_CHECK_INTERVAL, this::hedgeSlowCalls);
        hedgedCalls = context.metrics().getCounter("store_client_hedged_reads_total", "Reads sent to a further copy");
        links = new StoreLinks<>(
                context, ReadProtocol.PROTOCOL, world.partitionCount(), partitionView, new LinkListener());
    }

    @Override
    public void readImage(ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback) {
        submitCall(query, minPosition, result -> callback.accept((ReadProtocol.Image) result));
    }

    @Override
    public void listMachines(
            AreaId areaId, List<KnownChunk> knownChunks, long minPosition, Consumer<Listing> callback) {
        submitCall(
                new ReadProtocol.ListMachines(areaId, knownChunks),
                minPosition,
                result -> callback.accept(((ReadProtocol.Machines) result).listing()));
    }

    @Override
    public void watchAreas(Listener listener) {
        areaWatch = new AreaWatch(loop, listener);
        links.forEachStore(store -> store.connection.send(new ReadProtocol.WatchAreas()));
    }

    @Override
    public boolean isConnected() {
        return links.hasConnectedStore();
    }

    /** Disconnects and abandons all calls. */
    public void close() {
        links.close();
        activeCalls.clear();
    }

    private void submitCall(ReadProtocol.Query query, long minPosition, Consumer<Result> callback) {
        var pending = new PendingCall(new Call(++lastCallId, minPosition, query), query.getPartition(world), callback);
        if (activeCallCounts[pending.partition] < MAX_ACTIVE_CALLS) {
            activateCall(pending);
        } else {
            queuedCalls.get(pending.partition).add(pending);
        }
    }

    private void activateCall(PendingCall pending) {
        activeCallCounts[pending.partition]++;
        activeCalls.put(pending.call.callId(), pending);
        pending.startNanos = loop.getMonotonicNanos();
        sendToNextStore(pending, pending.startNanos);
        hedgePacer.requestRun();
    }

    private void sendToNextStore(PendingCall pending, long nowNanos) {
        long latestOpenNanos =
                nowNanos - SLOW_START_DELAY_NANOS - SLOW_START_NANOS * pending.partition / world.partitionCount();
        Predicate<Store> isEligible = copy -> copy.suspectedUntilNanos <= nowNanos && pending.canSendTo(copy);
        Store store =
                links.findStore(pending.partition, copy -> copy.openNanos <= latestOpenNanos && isEligible.test(copy));
        if (store == null) {
            store = links.findStore(pending.partition, isEligible);
        }
        if (store == null) {
            store = links.findStore(pending.partition, pending::canSendTo);
        }
        if (store == null) {
            return;
        }
        if (!pending.awaitedStores.isEmpty()) {
            hedgedCalls.increment();
            hedgeBudget--;
        }
        pending.awaitedStores.add(store);
        pending.lastSendNanos = nowNanos;
        store.unsentCalls.add(pending.call);
        sendPacer.requestRun();
    }

    private void sendCalls() {
        links.forEachStore(store -> {
            if (!store.unsentCalls.isEmpty()) {
                store.connection.send(new ReadProtocol.Calls(List.copyOf(store.unsentCalls)));
                store.unsentCalls.clear();
            }
        });
    }

    private void hedgeSlowCalls() {
        long nowNanos = loop.getMonotonicNanos();
        addHedgeBudget(1);
        for (PendingCall pending : activeCalls.values()) {
            long waitNanos = nowNanos - pending.lastSendNanos;
            long ageNanos = nowNanos - pending.startNanos;
            if (waitNanos >= Math.clamp(ageNanos / 2, MIN_REFUSAL_BACKOFF_NANOS, MAX_REFUSAL_BACKOFF_NANOS)) {
                pending.refusingStores.clear();
            }
            if (pending.awaitedStores.isEmpty()
                    || (hedgeBudget > 0
                            && waitNanos >= computeHedgeDelayNanos(pending.awaitedStores.getLast(), nowNanos))) {
                sendToNextStore(pending, nowNanos);
            }
        }
        if (!activeCalls.isEmpty()) {
            hedgePacer.requestRun();
        }
    }

    private void addHedgeBudget(int hedgeCount) {
        hedgeBudget = Math.clamp(hedgeBudget + hedgeCount, 1, MAX_HEDGE_BUDGET);
    }

    /** The delay follows recent latency while {@code store} replies, so that hedging does not multiply an overload. */
    private long computeHedgeDelayNanos(Store store, long nowNanos) {
        return nowNanos - store.lastReplyNanos >= MIN_HEDGE_DELAY_NANOS
                ? MIN_HEDGE_DELAY_NANOS
                : Math.clamp(
                        HEDGE_LATENCY_MULTIPLIER * smoothedLatencyNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
    }

    private void handleReply(Store store, ReadProtocol.Reply reply, long nowNanos) {
        PendingCall pending = activeCalls.get(reply.callId());
        if (pending == null) {
            return;
        }
        if (reply.result() instanceof ReadProtocol.Unavailable) {
            store.suspectedUntilNanos = nowNanos + SUSPICION_NANOS;
            pending.awaitedStores.remove(store);
            pending.refusingStores.add(store);
            addHedgeBudget(1);
            sendToNextStore(pending, nowNanos);
            return;
        }
        for (Store slowerStore : pending.awaitedStores.subList(0, pending.awaitedStores.indexOf(store))) {
            slowerStore.suspectedUntilNanos = nowNanos + SUSPICION_NANOS;
            addHedgeBudget(2);
        }
        long latencyNanos = Math.min(nowNanos - pending.lastSendNanos, MAX_HEDGE_DELAY_NANOS);
        smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / LATENCY_SMOOTHING_DIVISOR;
        activeCalls.remove(reply.callId());
        activeCallCounts[pending.partition]--;
        PendingCall nextCall = queuedCalls.get(pending.partition).poll();
        if (nextCall != null) {
            activateCall(nextCall);
        }
        pending.callback.accept(reply.result());
    }

    private void handleAreaChange(Store store, ReadProtocol.AreasChanged change) {
        int partition = change.partition();
        if (change.isComplete()
                && links.findStore(partition, copy -> !copy.equals(store) && copy.watchedPartitions.get(partition))
                        != null) {
            requireNonNull(areaWatch).deferList(change);
        } else {
            requireNonNull(areaWatch).applyChange(change);
        }
        store.watchedPartitions.set(partition);
    }

    private static final class Store {
        final Connection<ReadProtocol.Request> connection;
        final List<Call> unsentCalls = new ArrayList<>();

        /** The partitions whose changed areas this connection reports. */
        final BitSet watchedPartitions = new BitSet();

        final long openNanos;
        long lastReplyNanos;
        long suspectedUntilNanos;

        Store(Connection<ReadProtocol.Request> connection, long openNanos) {
            this.openNanos = openNanos;
            this.connection = connection;
        }
    }

    private static final class PendingCall {
        final Call call;
        final int partition;
        final Consumer<Result> callback;

        /** The stores that have the call and have not replied, in send order. */
        final List<Store> awaitedStores = new ArrayList<>(1);

        final List<Store> refusingStores = new ArrayList<>();
        long startNanos;
        long lastSendNanos;

        PendingCall(Call call, int partition, Consumer<Result> callback) {
            this.call = call;
            this.partition = partition;
            this.callback = callback;
        }

        boolean canSendTo(Store store) {
            return !awaitedStores.contains(store) && !refusingStores.contains(store);
        }
    }

    private final class LinkListener
            implements StoreLinks.Listener<ReadProtocol.Request, ReadProtocol.Response, Store> {
        @Override
        public Store onOpen(Connection<ReadProtocol.Request> connection) {
            if (areaWatch != null) {
                connection.send(new ReadProtocol.WatchAreas());
            }
            return new Store(connection, loop.getMonotonicNanos());
        }

        @Override
        public void onMessage(Store store, ReadProtocol.Response message) {
            switch (message) {
                case ReadProtocol.Replies(List<ReadProtocol.Reply> replies) -> {
                    long nowNanos = loop.getMonotonicNanos();
                    store.lastReplyNanos = nowNanos;
                    replies.forEach(reply -> handleReply(store, reply, nowNanos));
                }
                case ReadProtocol.AreasChanged change -> handleAreaChange(store, change);
            }
        }

        @Override
        public void onClose(Store store) {
            long nowNanos = loop.getMonotonicNanos();
            for (PendingCall pending : activeCalls.values()) {
                if (pending.awaitedStores.remove(store)) {
                    sendToNextStore(pending, nowNanos);
                }
            }
        }
    }
}
