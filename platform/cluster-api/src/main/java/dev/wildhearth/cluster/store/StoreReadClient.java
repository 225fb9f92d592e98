package dev.wildhearth.cluster.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.store.ReadProtocol.Call;
import dev.wildhearth.cluster.store.ReadProtocol.Content;
import dev.wildhearth.cluster.store.ReadProtocol.Vote;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from chunk stores in batches, and returns only what a majority of a partition's copies agrees on. A call asks one
 * copy for the content and another for a digest. It goes to the next as soon as one refuses it, disconnects or is slow,
 * and a store that lost is avoided for a while. If the digests differ, all copies are asked again.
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

    /** Each check continues where the previous one ended, so that its cost does not grow with the backlog. */
    private static final int MAX_HEDGE_CANDIDATES_PER_CHECK = 4 * MAX_HEDGE_BUDGET;

    /** With more active calls, retries are attempted less often in proportion, so that a backlog adds no work. */
    private static final int RETRIED_CALLS_PER_CHECK = 64;

    /** Limit for each partition, so that one whose copies are all down delays no other. */
    private static final int MAX_ACTIVE_CALLS = 64;

    /** A background call starts only while its partition has fewer active calls. */
    private static final int MAX_BACKGROUND_CALLS = 8;

    /** Limit on the contents that wait for a second copy's digest. Others are read again. */
    private static final long MAX_CANDIDATE_BYTES = 16 << 20;

    /** A comparison reads the whole partition, and does not repair generated terrain. */
    private static final long MISMATCH_REPORT_INTERVAL_NANOS =
            Duration.ofSeconds(10).toNanos();

    private final EventLoop loop;
    private final PartitionView partitionView;
    private final WorldSettings world;
    private final StoreLinks<ReadProtocol.Request, ReadProtocol.Response, Store> links;
    private final Pacer sendPacer;
    private final Pacer hedgePacer;
    private final Metrics.Counter hedgedCalls;
    private final Metrics.Counter repeatedCalls;
    private final Metrics.Counter mismatches;
    private final Long2ObjectLinkedOpenHashMap<PendingCall> activeCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final int[] activeCallCounts;
    private final List<LinkedHashSet<PendingCall>> queuedCalls;
    private final List<LinkedHashSet<PendingCall>> backgroundCalls;
    private final long[] nextReportNanos;

    private @Nullable AreaWatch areaWatch;
    private long lastCallId;
    private int checksSinceRetry;
    private long candidateBytes;
    private long smoothedLatencyNanos;

    /**
     * The hedges that may still be sent. Each check adds one, and each hedge that wins adds two. So all calls leave one
     * slow store quickly, but few are repeated while all stores are overloaded.
     */
    private int hedgeBudget = MAX_HEDGE_BUDGET;

    public StoreReadClient(NodeContext context, WorldSettings world, PartitionView partitionView) {
        this.world = world;
        this.partitionView = partitionView;
        loop = context.loop();
        nextReportNanos = new long[world.partitionCount()];
        Arrays.fill(nextReportNanos, loop.getMonotonicNanos());
        activeCallCounts = new int[world.partitionCount()];
        queuedCalls = Stream.generate(LinkedHashSet<PendingCall>::new)
                .limit(world.partitionCount())
                .toList();
        backgroundCalls = Stream.generate(LinkedHashSet<PendingCall>::new)
                .limit(world.partitionCount())
                .toList();
        sendPacer = new Pacer(loop, SEND_INTERVAL, this::sendCalls).withName("store_read");
        hedgePacer = new Pacer(loop, HEDGE_CHECK_INTERVAL, this::hedgeSlowCalls);
        hedgedCalls = context.metrics().getCounter("store_client_hedged_reads_total", "Reads sent to a further copy");
        repeatedCalls = context.metrics()
                .getCounter("store_client_repeated_reads_total", "Repetitions of reads whose answers differed");
        mismatches = context.metrics()
                .getCounter("store_client_mismatches_total", "Reads in which a copy contradicted another");
        links = new StoreLinks<>(
                context, ReadProtocol.PROTOCOL, world.partitionCount(), partitionView, new LinkListener());
    }

    @Override
    public Runnable readImage(
            ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback) {
        PendingCall pending = submitCall(query, minPosition, (content, position) -> {
            var image = (ReadProtocol.Image) content;
            callback.accept(new ReadProtocol.Image(image.image(), image.omittedBytes(), position));
        });
        // An active call keeps its slot, which limits the requests that a slow store has to answer.
        return () -> {
            pending.isAbandoned = true;
            queuedCalls.get(pending.partition).remove(pending);
        };
    }

    @Override
    public void listMachines(
            AreaId areaId, List<KnownChunk> knownChunks, long minPosition, Consumer<Listing> callback) {
        submitCall(
                new ReadProtocol.ListMachines(areaId, knownChunks),
                minPosition,
                (content, _) -> callback.accept(((ReadProtocol.Machines) content).listing()));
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

    @Override
    public StoreReachability getReachability() {
        return links.computeReachability(store -> store.hasLogLeader);
    }

    /** Disconnects and abandons all calls. */
    public void close() {
        links.close();
        activeCalls.clear();
    }

    /**
     * Reads at {@code position} or later, and counts {@code vote}, which {@code store} has cast at that position.
     * {@code callback} receives the agreed content and its position, never inside this call.
     *
     * @return an action that cancels the call
     */
    Runnable confirmVote(
            ReadProtocol.Query query,
            long position,
            NodeId store,
            Optional<Vote> vote,
            boolean isBackground,
            ObjLongConsumer<Content> callback) {
        var pending = new PendingCall(++lastCallId, position, query, query.getPartition(world), callback);
        vote.ifPresent(value -> addVote(pending, store, value, 0));
        if (candidateBytes > MAX_CANDIDATE_BYTES) {
            setCandidate(pending, null);
        }
        LinkedHashSet<PendingCall> queue = (isBackground ? backgroundCalls : queuedCalls).get(pending.partition);
        queue.add(pending);
        activateNextCall(pending.partition);
        return () -> {
            setCandidate(pending, null);
            queue.remove(pending);
            queuedCalls.get(pending.partition).remove(pending);
            if (activeCalls.containsKey(pending.callId)) {
                deactivateCall(pending);
            }
        };
    }

    private PendingCall submitCall(ReadProtocol.Query query, long minPosition, ObjLongConsumer<Content> callback) {
        var pending = new PendingCall(++lastCallId, minPosition, query, query.getPartition(world), callback);
        enqueueCall(pending);
        return pending;
    }

    private void enqueueCall(PendingCall pending) {
        queuedCalls.get(pending.partition).add(pending);
        activateNextCall(pending.partition);
    }

    private void activateNextCall(int partition) {
        if (activeCallCounts[partition] < MAX_ACTIVE_CALLS
                && !queuedCalls.get(partition).isEmpty()) {
            activateCall(queuedCalls.get(partition).removeFirst());
        } else if (activeCallCounts[partition] < MAX_BACKGROUND_CALLS
                && !backgroundCalls.get(partition).isEmpty()) {
            activateCall(backgroundCalls.get(partition).removeFirst());
        }
    }

    private void activateCall(PendingCall pending) {
        activeCallCounts[pending.partition]++;
        activeCalls.put(pending.callId, pending);
        pending.startNanos = loop.getMonotonicNanos();
        sendMissingRequests(pending, pending.startNanos);
        hedgePacer.requestRun();
    }

    private void deactivateCall(PendingCall pending) {
        setCandidate(pending, null);
        activeCalls.remove(pending.callId);
        if (pending.original == null) {
            cancelParallelCall(pending);
            activeCallCounts[pending.partition]--;
            activateNextCall(pending.partition);
        }
    }

    /**
     * Stores cannot be told to stop waiting for an overdue round's target, and a copy that still lags needs that wait. So
     * the call continues, and a new one without its history runs beside it, in its slot. The first majority ends both.
     */
    private void renewParallelCall(PendingCall pending, long nowNanos) {
        PendingCall previous = pending.parallelCall;
        if (pending.original != null
                || pending.isAbandoned
                || !pending.votes.isRoundOverdue(nowNanos)
                || (previous != null && !previous.votes.isRoundOverdue(nowNanos))) {
            return;
        }
        cancelParallelCall(pending);
        var parallel =
                new PendingCall(++lastCallId, pending.minPosition, pending.query, pending.partition, pending.callback);
        parallel.original = pending;
        parallel.startNanos = nowNanos;
        pending.parallelCall = parallel;
        activeCalls.put(parallel.callId, parallel);
        sendMissingRequests(parallel, nowNanos);
    }

    private void cancelParallelCall(PendingCall pending) {
        if (pending.parallelCall != null) {
            deactivateCall(pending.parallelCall);
            pending.parallelCall = null;
        }
    }

    private int countCopies(PendingCall pending) {
        return partitionView.getServingStores(pending.partition).size();
    }

    private void sendMissingRequests(PendingCall pending, long nowNanos) {
        int copyCount = countCopies(pending);
        int voterCount = pending.votes.getRoundNumber() == 0 ? ReadQuorum.computeMajority(copyCount) : copyCount;
        for (int count = pending.votes.countRoundVoters() + pending.requests.size(); count < voterCount; count++) {
            sendToNextStore(pending, nowNanos, false);
        }
    }

    private void sendToNextStore(PendingCall pending, long nowNanos, boolean isHedge) {
        long latestOpenNanos =
                nowNanos - SLOW_START_DELAY_NANOS - SLOW_START_NANOS * pending.partition / world.partitionCount();
        long waitNanos = nowNanos - pending.lastSendNanos;
        Predicate<Store> isUsable = copy -> pending.canSendTo(copy) && !(isHedge && copy.hasBacklog(waitNanos));
        Predicate<Store> isEligible = copy -> copy.suspectedUntilNanos <= nowNanos && isUsable.test(copy);
        Store store =
                links.findStore(pending.partition, copy -> copy.openNanos <= latestOpenNanos && isEligible.test(copy));
        if (store == null) {
            store = links.findStore(pending.partition, isEligible);
        }
        if (store == null) {
            store = links.findStore(pending.partition, isUsable);
        }
        if (store == null) {
            return;
        }
        if (isHedge) {
            hedgedCalls.increment();
            hedgeBudget--;
        }
        boolean needsContent = pending.votes.getRoundNumber() > 0
                || (pending.candidate == null
                        && (isHedge || pending.requests.stream().noneMatch(SentRequest::needsContent)));
        pending.requests.add(new SentRequest(store, pending.votes.getRoundNumber(), needsContent, isHedge, nowNanos));
        store.outstandingCount++;
        pending.lastSendNanos = nowNanos;
        store.unsentCalls.add(new Call(
                pending.callId,
                pending.minPosition,
                pending.query,
                needsContent,
                pending.votes.createRecheck(store.connection.getPeer())));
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
        links.forEachStore(store -> {
            if (store.connection.pollPartialMessage()) {
                store.receivingUntilNanos = nowNanos + MIN_HEDGE_DELAY_NANOS;
            }
        });
        if (++checksSinceRetry >= activeCalls.size() / RETRIED_CALLS_PER_CHECK) {
            checksSinceRetry = 0;
            retryCalls(nowNanos);
        }
        int candidateCount = Math.min(activeCalls.size(), MAX_HEDGE_CANDIDATES_PER_CHECK);
        for (int index = 0; index < candidateCount && hedgeBudget > 0; index++) {
            PendingCall pending = activeCalls.getAndMoveToLast(activeCalls.firstLongKey());
            if (needsHedge(pending, nowNanos)) {
                sendToNextStore(pending, nowNanos, true);
            }
        }
        if (!activeCalls.isEmpty()) {
            hedgePacer.requestRun();
        }
    }

    private boolean needsHedge(PendingCall pending, long nowNanos) {
        for (int index = 0; index < pending.requests.size(); index++) {
            Store store = pending.requests.get(index).store();
            if (nowNanos - pending.lastSendNanos >= computeHedgeDelayNanos(store, nowNanos)) {
                return true;
            }
        }
        return false;
    }

    /** Asks the copies whose refusal has expired, or that have connected since the last attempt. */
    private void retryCalls(long nowNanos) {
        for (PendingCall pending : List.copyOf(activeCalls.values())) {
            if (!activeCalls.containsKey(pending.callId)) {
                continue;
            }
            long waitNanos = nowNanos - pending.lastSendNanos;
            long ageNanos = nowNanos - pending.startNanos;
            if (waitNanos >= Math.clamp(ageNanos / 2, MIN_REFUSAL_BACKOFF_NANOS, MAX_REFUSAL_BACKOFF_NANOS)) {
                pending.refusingStores.clear();
            }
            if (!advanceCall(pending, nowNanos)) {
                renewParallelCall(pending, nowNanos);
            }
        }
    }

    private void addHedgeBudget(int hedgeCount) {
        hedgeBudget = Math.clamp(hedgeBudget + hedgeCount, 1, MAX_HEDGE_BUDGET);
    }

    /** The delay follows recent latency while {@code store} replies, so that hedging does not multiply an overload. */
    private long computeHedgeDelayNanos(Store store, long nowNanos) {
        if (nowNanos < store.receivingUntilNanos) {
            return MAX_HEDGE_DELAY_NANOS;
        }
        return nowNanos - store.lastReplyNanos >= MIN_HEDGE_DELAY_NANOS
                ? MIN_HEDGE_DELAY_NANOS
                : Math.clamp(
                        HEDGE_LATENCY_MULTIPLIER * smoothedLatencyNanos, MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
    }

    private void handleReply(Store store, ReadProtocol.Reply reply, long nowNanos) {
        store.outstandingCount--;
        PendingCall pending = activeCalls.get(reply.callId());
        if (pending == null) {
            AgreedRead agreed = store.agreedReads.remove(reply.callId());
            if (agreed != null
                    && reply.result() instanceof Vote vote
                    && vote.digest().contradictsDigest(agreed.digest())) {
                reportMismatch(agreed.partition());
            }
            return;
        }
        SentRequest request = requireNonNull(pending.removeRequest(store));
        if (request.roundNumber() == 0) {
            store.lastLatencyNanos = nowNanos - request.sendNanos();
        }
        if (reply.result() instanceof Vote vote) {
            pending.hasAnsweredHedge |= request.isHedge();
            addVote(pending, store.connection.getPeer(), vote, request.roundNumber());
        } else {
            store.suspectedUntilNanos = nowNanos + SUSPICION_NANOS;
            pending.refusingStores.add(store);
            addHedgeBudget(1);
        }
        if (!advanceCall(pending, nowNanos) && candidateBytes > MAX_CANDIDATE_BYTES) {
            setCandidate(pending, null);
        }
    }

    private void addVote(PendingCall pending, NodeId store, Vote vote, int roundNumber) {
        pending.votes.addDigest(store, vote.digest(), roundNumber, loop.getMonotonicNanos());
        if (vote.content().isPresent()) {
            setCandidate(pending, vote);
        }
        // A comparison of only two copies that differ would stop the partition.
        if (roundNumber > 0
                && pending.votes.countContradictions(vote.digest()) >= Math.max(1, countCopies(pending) - 1)) {
            reportMismatch(pending.partition);
        }
    }

    private void setCandidate(PendingCall pending, @Nullable Vote vote) {
        candidateBytes -= pending.candidate == null ? 0 : pending.candidate.countImageBytes();
        candidateBytes += vote == null ? 0 : vote.countImageBytes();
        pending.candidate = vote;
    }

    /** Finishes the call if enough copies agree, and otherwise sends the requests that it lacks. Returns whether it finished. */
    private boolean advanceCall(PendingCall pending, long nowNanos) {
        int copyCount = countCopies(pending);
        int quorum = ReadQuorum.computeMajority(copyCount);
        if (tryFinishCall(pending, quorum, nowNanos)) {
            return true;
        }
        if (pending.votes.countRoundVoters() < quorum) {
            sendMissingRequests(pending, nowNanos);
            boolean usesSingleCopy = ReadQuorum.allowsFallback(copyCount)
                    && !awaitsCurrentStore(pending, nowNanos)
                    && pending.votes.countRoundVoters() == 1
                    && pending.votes.hasSingleVoter();
            if (!usesSingleCopy) {
                return false;
            }
            if (tryFinishCall(pending, 1, nowNanos)) {
                return true;
            }
        }
        repeatCall(pending, nowNanos);
        return false;
    }

    /** A slow store is awaited, since it could contradict the other. One that reaches no log leader may never answer. */
    private static boolean awaitsCurrentStore(PendingCall pending, long nowNanos) {
        return pending.requests.stream()
                .anyMatch(request ->
                        request.store().hasLogLeader || nowNanos - pending.startNanos < MAX_HEDGE_DELAY_NANOS);
    }

    private void repeatCall(PendingCall pending, long nowNanos) {
        repeatedCalls.increment();
        pending.votes.startRound(nowNanos);
        if (pending.original == null
                && pending.requests.isEmpty()
                && nowNanos - pending.startNanos >= MAX_REFUSAL_BACKOFF_NANOS) {
            // Calls that find no majority must not block the partition's other resources.
            deactivateCall(pending);
            if (!pending.isAbandoned) {
                enqueueCall(pending);
            }
        } else {
            sendMissingRequests(pending, nowNanos);
        }
    }

    private boolean tryFinishCall(PendingCall pending, int quorum, long nowNanos) {
        Vote candidate = pending.candidate;
        if (candidate == null) {
            return false;
        }
        OptionalLong position = pending.votes.findAgreedPosition(candidate.digest(), quorum);
        if (position.isEmpty()) {
            return false;
        }
        if (pending.votes.getRoundNumber() == 0) {
            recordLatency(pending, nowNanos);
        } else if (pending.votes.countContradictions(candidate.digest()) > 0) {
            reportMismatch(pending.partition);
        } else {
            var agreed = new AgreedRead(pending.partition, candidate.digest());
            pending.requests.forEach(request -> request.store().agreedReads.put(pending.callId, agreed));
        }
        deactivateCall(requireNonNullElse(pending.original, pending));
        pending.callback.accept(candidate.content().orElseThrow(), position.getAsLong());
        return true;
    }

    private void recordLatency(PendingCall pending, long nowNanos) {
        if (pending.hasAnsweredHedge) {
            for (SentRequest slowerRequest : pending.requests) {
                slowerRequest.store().suspectedUntilNanos = nowNanos + SUSPICION_NANOS;
                addHedgeBudget(2);
            }
        }
        long latencyNanos = Math.min(nowNanos - pending.lastSendNanos, MAX_HEDGE_DELAY_NANOS);
        smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / LATENCY_SMOOTHING_DIVISOR;
    }

    private void reportMismatch(int partition) {
        mismatches.increment();
        long nowNanos = loop.getMonotonicNanos();
        if (nowNanos >= nextReportNanos[partition]) {
            nextReportNanos[partition] = nowNanos + MISMATCH_REPORT_INTERVAL_NANOS;
            links.forEachStore(store -> store.connection.send(new ReadProtocol.ReportMismatch(partition)));
        }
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

    private record SentRequest(Store store, int roundNumber, boolean needsContent, boolean isHedge, long sendNanos) {}

    private record AgreedRead(int partition, ReadDigest digest) {}

    private static final class Store {
        final Connection<ReadProtocol.Request> connection;
        final List<Call> unsentCalls = new ArrayList<>();

        /** The partitions whose changed areas this connection reports. */
        final BitSet watchedPartitions = new BitSet();

        /** By call id: the repeated calls that finished before this store's reply, which may still contradict them. */
        final Long2ObjectOpenHashMap<AgreedRead> agreedReads = new Long2ObjectOpenHashMap<>();

        final long openNanos;
        boolean hasLogLeader = true;
        int outstandingCount;
        long lastLatencyNanos;
        long lastReplyNanos;
        long suspectedUntilNanos;

        /** Until then, a partly received reply counts as advancing. */
        long receivingUntilNanos = Long.MIN_VALUE;

        Store(Connection<ReadProtocol.Request> connection, long openNanos) {
            this.openNanos = openNanos;
            this.connection = connection;
        }

        /** Returns whether a further request would probably wait for longer than {@code waitNanos}. */
        boolean hasBacklog(long waitNanos) {
            return outstandingCount > 0 && lastLatencyNanos > waitNanos;
        }
    }

    private static final class PendingCall {
        final long callId;
        final long minPosition;
        final ReadProtocol.Query query;
        final int partition;
        final ObjLongConsumer<Content> callback;
        final ReadVotes votes = new ReadVotes();

        /** The requests without a reply, at most one for each store. */
        final List<SentRequest> requests = new ArrayList<>(2);

        final List<Store> refusingStores = new ArrayList<>();

        /** The latest vote with content. */
        @Nullable
        Vote candidate;

        /** See {@link #renewParallelCall}. */
        @Nullable
        PendingCall parallelCall;

        /** The call whose {@link #parallelCall} this is. */
        @Nullable
        PendingCall original;

        boolean hasAnsweredHedge;
        boolean isAbandoned;
        long startNanos;
        long lastSendNanos;

        PendingCall(
                long callId,
                long minPosition,
                ReadProtocol.Query query,
                int partition,
                ObjLongConsumer<Content> callback) {
            this.callId = callId;
            this.minPosition = minPosition;
            this.query = query;
            this.partition = partition;
            this.callback = callback;
        }

        boolean canSendTo(Store store) {
            return findRequest(store) == null
                    && !refusingStores.contains(store)
                    && !votes.hasVotedInRound(store.connection.getPeer());
        }

        @Nullable
        SentRequest removeRequest(Store store) {
            SentRequest request = findRequest(store);
            requests.remove(request);
            return request;
        }

        private @Nullable SentRequest findRequest(Store store) {
            for (int index = 0; index < requests.size(); index++) {
                if (requests.get(index).store().equals(store)) {
                    return requests.get(index);
                }
            }
            return null;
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
                    store.receivingUntilNanos = Long.MIN_VALUE;
                    replies.forEach(reply -> handleReply(store, reply, nowNanos));
                    if (replies.isEmpty()) {
                        // The store may now serve what it has refused, so the next check asks it again without a
                        // backoff.
                        activeCalls.values().forEach(pending -> pending.refusingStores.remove(store));
                    }
                }
                case ReadProtocol.LogReachability(boolean hasLeader) -> store.hasLogLeader = hasLeader;
                case ReadProtocol.AreasChanged change -> handleAreaChange(store, change);
            }
        }

        @Override
        public void onClose(Store store) {
            long nowNanos = loop.getMonotonicNanos();
            for (PendingCall pending : activeCalls.values()) {
                if (pending.removeRequest(store) != null) {
                    sendMissingRequests(pending, nowNanos);
                }
            }
        }
    }
}
