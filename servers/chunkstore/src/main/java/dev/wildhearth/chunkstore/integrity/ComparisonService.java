package dev.wildhearth.chunkstore.integrity;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.comparison.ComparisonClient;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Response;
import dev.wildhearth.chunkstore.comparison.FormerHolderTable;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.SequentialSession;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.store.StoreAdminProtocol.CopyProgress;
import dev.wildhearth.cluster.store.StoreAdminProtocol.CopyState;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a {@link CopyComparer} for each open partition, and limits how many of them start rounds at one time. */
public final class ComparisonService implements PartitionTable.Listener {
    /** The time after which a copy that has passed a comparison is compared again. */
    public static final Duration INTERVAL = Duration.ofDays(1);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    /** A small partition's round consists of round trips and syncs, which several rounds overlap. */
    private static final int MAX_URGENT_ROUNDS = 32;

    private final StoreContext context;
    private final CopyComparer.Shared shared;
    private final Map<Integer, CopyComparer> comparers = new TreeMap<>();
    private boolean isStopping;

    public ComparisonService(
            StoreContext context, ComparisonLog log, SnapshotRegistry snapshots, CopyHasher hasher, CopyTrust trust) {
        this.context = context;
        shared = new CopyComparer.Shared(
                context,
                log,
                new ComparisonClient(context.node()),
                hasher,
                snapshots,
                trust,
                context.getMetrics().getCounter("store_comparisons_total", "Comparisons in which a copy took part"));
        context.partitions().addListener(this);
        context.partitionView()
                .addListener(() -> List.copyOf(comparers.values()).forEach(this::updateHistory));
        log.setMismatchListener(this::handleMismatch);
        SequentialSession.listen(
                context.node(),
                ComparisonProtocol.PROTOCOL,
                (peer, request, responder) -> responder.accept(handleRequest(peer, request)));
        context.getLoop().scheduleRepeating(CHECK_INTERVAL, this::startRounds);
        context.getLoop().scheduleRepeating(FormerHolderTable.OFFER_INTERVAL, this::offerCopies);
    }

    /** Asks for a comparison after {@code position} of this store's copy of {@code index}, and returns its progress. */
    public CopyProgress requestComparison(int index, long position) {
        CopyComparer comparer = comparers.get(index);
        CopyState state = comparer == null ? CopyState.MISSING : CopyState.PENDING;
        if (context.partitionView().getHistory(index).isStopped()) {
            state = CopyState.STOPPED;
        } else if (comparer != null) {
            comparer.requestComparison(position);
            if (comparer.partition.isTrusted() && comparer.partition.status.comparedPosition() > position) {
                state = shared.trust().wasReplacedAfter(index, position) ? CopyState.REPLACED : CopyState.MATCHED;
            } else if (comparer.isWaitingForPeers(position) || comparer.isStalled(position)) {
                state = CopyState.UNDECIDED;
            }
        }
        return new CopyProgress(index, state);
    }

    /** Must precede the closing of the partitions at a shutdown, so that peers do not take them for lost. */
    public void stop() {
        isStopping = true;
    }

    public long countUnverifiedCopies() {
        return comparers.values().stream()
                .map(comparer -> comparer.partition)
                .filter(partition ->
                        partition.isAssigned && (!partition.isVerified() || partition.hasPendingAuditRecords()))
                .count();
    }

    /** Returns the longest time for which an assigned copy has waited for its next routine comparison. */
    public Duration computeMaxAge() {
        long nowMillis = context.getLoop().getWallClockMillis();
        return Duration.ofMillis(comparers.values().stream()
                .map(comparer -> comparer.partition)
                .filter(partition -> partition.isAssigned && partition.status.comparedMillis() != 0)
                .mapToLong(partition -> nowMillis - partition.status.comparedMillis())
                .reduce(0, Math::max));
    }

    @Override
    public void onOpened(Partition partition) {
        var comparer = new CopyComparer(shared, partition);
        comparers.put(partition.index, comparer);
        updateHistory(comparer);
    }

    @Override
    public void onClosed(Partition partition) {
        requireNonNull(comparers.remove(partition.index)).cancelRound();
    }

    @Override
    public void onServingChanged(Partition partition) {
        CopyComparer comparer = comparers.get(partition.index);
        if (comparer != null && !partition.conflicts.isEmpty()) {
            comparer.onConflict();
        }
    }

    @Override
    public void onMismatch(int index) {
        handleMismatch(index);
    }

    private void updateHistory(CopyComparer comparer) {
        comparer.setHistory(context.partitionView().getHistory(comparer.partition.index));
    }

    private void handleMismatch(int index) {
        CopyComparer comparer = comparers.get(index);
        // A worker repeats its refused batch, so a request that a running round covers would only prolong the scans.
        if (comparer != null && comparer.getActivity() != CopyComparer.Need.URGENT) {
            comparer.requestComparison(comparer.partition.getPosition());
        }
    }

    private void offerCopies() {
        for (Partition partition : context.partitions().getAll()) {
            if (partition.isFormerHolder() && partition.isCaughtUp) {
                shared.client()
                        .sendRequests(
                                context.listComparedPeers(partition.index),
                                new ComparisonProtocol.Offer(partition.index),
                                _ -> {});
            }
        }
    }

    private Response handleRequest(NodeId peer, ComparisonProtocol.Request request) {
        if (request instanceof ComparisonProtocol.Offer(int partition)) {
            context.formerHolders().recordOffer(partition, peer);
        }
        CopyComparer comparer = comparers.get(request.partition());
        if (comparer != null) {
            return comparer.handleRequest(request);
        }
        return isStopping
                ? new ComparisonProtocol.Unavailable()
                : new ComparisonProtocol.NoCopy(context.partitions().isDamaged(request.partition()));
    }

    private void startRounds() {
        long urgentCount = countComparers(CopyComparer.Need.URGENT);
        boolean isIdle = urgentCount == 0 && countComparers(CopyComparer.Need.ROUTINE) == 0;
        for (CopyComparer comparer : comparers.values()) {
            CopyComparer.Need need = comparer.checkCopy();
            if (need == CopyComparer.Need.URGENT
                    ? urgentCount++ < MAX_URGENT_ROUNDS
                    : need == CopyComparer.Need.ROUTINE && isIdle) {
                comparer.startRound(need);
                isIdle = false;
            }
        }
    }

    private long countComparers(CopyComparer.Need activity) {
        return comparers.values().stream()
                .filter(comparer -> comparer.getActivity() == activity)
                .count();
    }
}
