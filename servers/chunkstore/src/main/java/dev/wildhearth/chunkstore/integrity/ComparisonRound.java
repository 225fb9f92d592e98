package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.comparison.ComparisonClient;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Response;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Round;
import dev.wildhearth.chunkstore.comparison.CopyDigest;
import dev.wildhearth.chunkstore.comparison.CopyReport;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One copy's part in one comparison: it hashes its snapshot at the marker, and polls the other copies for their reports.
 * A poll also invites a peer to the round, so any participant can fail without stopping the others.
 */
final class ComparisonRound {
    /** Receives the end of a round that was not cancelled. */
    interface Listener {
        /** {@code ownReport} is absent if this copy could not be read at the marker. */
        void onFinished(Round round, Optional<CopyReport> ownReport, Map<NodeId, Response> peerResponses);

        void onSuperseded(Round laterRound);
    }

    private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** A copy that makes no progress for this time is left out. */
    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    private record PeerProgress(long value, long sinceNanos) {}

    final Round round;

    private final StoreContext context;
    private final Partition partition;
    private final CopyHasher hasher;
    private final ComparisonClient client;
    private final Listener listener;
    private final long startNanos;
    private final Map<NodeId, Response> peerResponses = new TreeMap<>();
    private final Map<NodeId, PeerProgress> peerProgress = new HashMap<>();

    private CopyHasher.@Nullable Job job;

    /** {@code Finished} or {@code Unavailable}, once the job has ended. */
    private @Nullable Response ownResult;

    private boolean isActive = true;
    private boolean hasStalled;

    ComparisonRound(
            StoreContext context,
            Partition partition,
            Round round,
            CopyHasher hasher,
            ComparisonClient client,
            Listener listener) {
        this.context = context;
        this.partition = partition;
        this.round = round;
        this.hasher = hasher;
        this.client = client;
        this.listener = listener;
        startNanos = context.getLoop().getMonotonicNanos();
        context.getLoop().execute(this::pollPeers);
    }

    boolean isActive() {
        return isActive;
    }

    /** Returns whether this copy has left the round because it made no progress. */
    boolean hasStalled() {
        return hasStalled;
    }

    /** Returns the answer to a peer's poll, also after the round has ended here. */
    Response getResponse() {
        if (ownResult != null) {
            return ownResult;
        }
        return new ComparisonProtocol.Pending(job == null ? -partition.getPosition() : hasher.getPageCount());
    }

    void cancel() {
        isActive = false;
        if (job != null) {
            job.cancel();
        }
    }

    private void pollPeers() {
        if (!isActive) {
            return;
        }
        if (job == null && partition.getPosition() >= round.markerPosition()) {
            job = hasher.startJob(partition, round, this::setOwnResult);
        }
        List<NodeId> peers = context.listComparedPeers(partition.index);
        peerResponses.keySet().retainAll(peers);
        client.sendRequests(
                peers.stream()
                        .filter(peer -> !(peerResponses.get(peer) instanceof ComparisonProtocol.Finished))
                        .toList(),
                new ComparisonProtocol.Poll(partition.index, round),
                this::handleResponses);
    }

    private void setOwnResult(Optional<CopyDigest> digest) {
        ownResult = digest.<Response>map(value -> new ComparisonProtocol.Finished(createReport(value)))
                .orElseGet(ComparisonProtocol.Unavailable::new);
    }

    private CopyReport createReport(CopyDigest digest) {
        List<DeltaConflict> conflicts = partition.conflicts.listConflicts(round.markerPosition());
        return new CopyReport(
                partition.status.origin().orElse(context.node().nodeId()),
                partition.status.branchPosition(),
                partition.status.isMigrated(),
                !conflicts.isEmpty(),
                conflicts.stream().anyMatch(DeltaConflict::isSecondVersion),
                digest);
    }

    private void handleResponses(Map<NodeId, Response> responses) {
        if (!isActive) {
            return;
        }
        long nowNanos = context.getLoop().getMonotonicNanos();
        if (getResponse() instanceof ComparisonProtocol.Pending(long progress)
                && !isProgressing(context.node().nodeId(), progress, nowNanos)) {
            ownResult = new ComparisonProtocol.Unavailable();
            hasStalled = true;
        }
        boolean isWaiting = ownResult == null;
        for (Map.Entry<NodeId, Response> entry : responses.entrySet()) {
            Response response = entry.getValue();
            if (response instanceof ComparisonProtocol.Superseded(Round laterRound)) {
                listener.onSuperseded(laterRound);
                return;
            }
            if (response instanceof ComparisonProtocol.Pending(long progress)) {
                isWaiting |= isProgressing(entry.getKey(), progress, nowNanos);
                response = new ComparisonProtocol.Unavailable();
            }
            peerResponses.put(entry.getKey(), response);
        }
        if (isWaiting || !hasPolledAllPeers()) {
            long delayNanos = Math.clamp((nowNanos - startNanos) / 4, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
            context.getLoop().schedule(Duration.ofNanos(delayNanos), this::pollPeers);
            return;
        }
        isActive = false;
        Optional<CopyReport> ownReport = ownResult instanceof ComparisonProtocol.Finished(CopyReport report)
                ? Optional.of(report)
                : Optional.empty();
        listener.onFinished(round, ownReport, peerResponses);
    }

    /** A peer's poll can start a round before this store has the assignment, and the copy would then match only itself. */
    private boolean hasPolledAllPeers() {
        return context.isAssignmentKnown()
                && peerResponses.keySet().containsAll(context.listComparedPeers(partition.index));
    }

    private boolean isProgressing(NodeId peer, long progress, long nowNanos) {
        PeerProgress last = peerProgress.merge(
                peer, new PeerProgress(progress, nowNanos), (old, current) -> old.value() == progress ? old : current);
        return nowNanos - last.sinceNanos() < STALL_TIMEOUT_NANOS;
    }
}
