package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.cache.SnapshotRegistry;
import dev.wildhearth.chunkstore.comparison.ComparisonClient;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Response;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Round;
import dev.wildhearth.chunkstore.comparison.CopyAssessment;
import dev.wildhearth.chunkstore.comparison.CopyReport;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.PartitionHistory.StopReason;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one copy is compared, and connects its rounds to {@link CopyTrust}. A round reads the whole copy, so one
 * that ended without trust is repeated only when the copies that could take part have changed.
 */
final class CopyComparer implements ComparisonRound.Listener {
    /** What the comparers of one store share. */
    record Shared(
            StoreContext context,
            ComparisonLog log,
            ComparisonClient client,
            CopyHasher hasher,
            SnapshotRegistry snapshots,
            CopyTrust trust,
            Metrics.Counter finishedRounds) {}

    /** Why a copy should be compared now. */
    enum Need {
        NONE,
        ROUTINE,
        URGENT
    }

    private static final long AVAILABILITY_CHECK_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();
    private static final long ROUTINE_RETRY_DELAY_NANOS = Duration.ofMinutes(10).toNanos();

    final Partition partition;

    private final Shared shared;
    private final StoreContext context;

    /** The latest round, which answers polls also after it has ended. */
    private @Nullable ComparisonRound round;

    /** The peers' availability in the last round, unless this copy has changed since. */
    private @Nullable Map<NodeId, Response> lastAvailability;

    /** A round with a later marker has been asked for, unless this is negative. */
    private long requestedPosition = -1;

    /** The marker of the last round that reached an assessment. */
    private long judgedPosition;

    /** The marker at which the partition's fences were evicted while this copy was distrusted, or 0. */
    private long evictionPosition;

    /** The marker of the last round in which this copy made no progress. */
    private long stalledPosition;

    private long adoptedBranchPosition;
    private long nextAvailabilityCheckNanos;
    private long nextRoutineNanos;
    private Need startingNeed = Need.NONE;

    /** The need for the exact round that must decide a difference, while this copy stays served. */
    private Need exactNeed = Need.NONE;

    private boolean lacksPeers;

    CopyComparer(Shared shared, Partition partition) {
        this.shared = shared;
        this.partition = partition;
        context = shared.context();
        nextAvailabilityCheckNanos = context.getLoop().getMonotonicNanos();
        nextRoutineNanos = nextAvailabilityCheckNanos;
    }

    /** Asks for a round whose marker is after {@code position}, unless there has been one. */
    void requestComparison(long position) {
        requestedPosition = Math.max(requestedPosition, position);
    }

    void setHistory(PartitionHistory history) {
        if (!history.equals(partition.history)) {
            context.partitions().applyChange(partition, () -> partition.history = history);
            // The round that stopped the partition need not be repeated with the same copies.
            if (history.decisionPosition() != judgedPosition || partition.status.isServable()) {
                lastAvailability = null;
            }
        }
    }

    void onConflict() {
        if (!partition.status.isSuspect()) {
            lastAvailability = null;
        }
    }

    /** Returns the need that the round which is starting or running serves. */
    Need getActivity() {
        if (startingNeed != Need.NONE || round == null || !round.isActive()) {
            return startingNeed;
        }
        return round.round.isRoutine() ? Need.ROUTINE : Need.URGENT;
    }

    /** Returns whether no round after {@code position} can reach an assessment until another store returns. */
    boolean isWaitingForPeers(long position) {
        return getActivity() == Need.NONE && (lacksPeers || (judgedPosition > position && lastAvailability != null));
    }

    /** Returns whether this copy cannot take part in a round after {@code position}, which needs a flush and a scan. */
    boolean isStalled(long position) {
        return stalledPosition > position || hasStorageProblem();
    }

    private boolean hasStorageProblem() {
        return !context.storage().getProblems().isEmpty();
    }

    /** Does the work that needs no round, and returns the need for a new one. */
    Need checkCopy() {
        if (!partition.isCaughtUp
                || partition.isTruncated
                || !partition.hasVote()
                || partition.feedBranchPosition > partition.history.branchPosition()) {
            return Need.NONE;
        }
        if (partition.history.isStopped() && partition.history.stopReason().get() != StopReason.NO_AGREEMENT) {
            adoptBranchIfChosen();
            return Need.NONE;
        }
        if (partition.status.comparedMillis() == 0 && partition.status.isVerified()) {
            shared.trust().startInterval(partition);
        }
        long nowNanos = context.getLoop().getMonotonicNanos();
        if (startingNeed != Need.NONE
                || getActivity() == Need.URGENT
                || nowNanos < nextAvailabilityCheckNanos
                || hasStorageProblem()) {
            return Need.NONE;
        }
        if (!partition.isVerified() || isRequested() || exactNeed == Need.URGENT) {
            return Need.URGENT;
        }
        // A step of the wall clock in either direction must not postpone the comparison.
        long ageMillis = Math.abs(context.getLoop().getWallClockMillis() - partition.status.comparedMillis());
        boolean isDue = exactNeed == Need.ROUTINE
                || (ageMillis >= ComparisonService.INTERVAL.toMillis() && nowNanos >= nextRoutineNanos);
        return isDue && getActivity() == Need.NONE ? Need.ROUTINE : Need.NONE;
    }

    /** Asks the peers whether they could take part, and starts a round if it could decide anything. */
    void startRound(Need need) {
        startingNeed = need;
        var availabilityCheck = new ComparisonProtocol.CheckAvailability(partition.index);
        shared.client().sendRequests(context.listComparedPeers(partition.index), availabilityCheck, availability -> {
            lacksPeers = countResponses(availability, ComparisonProtocol.Available.class) == 0
                    && countResponses(availability, ComparisonProtocol.Unavailable.class) > 0;
            boolean isRunning = round != null && round.isActive() && (need == Need.ROUTINE || !round.round.isRoutine());
            if (partition.isClosed()
                    || lacksPeers
                    || isRunning
                    || !(need == Need.ROUTINE || isRequested() || hasNews(availability))) {
                startingNeed = Need.NONE;
                nextAvailabilityCheckNanos = context.getLoop().getMonotonicNanos() + AVAILABILITY_CHECK_INTERVAL_NANOS;
            } else {
                partition.isProvisional &= !hasIndependentPeer(availability);
                appendMarker(need);
            }
        });
    }

    Response handleRequest(ComparisonProtocol.Request request) {
        if (partition.isTruncated) {
            return new ComparisonProtocol.Unavailable();
        }
        return switch (request) {
            case ComparisonProtocol.CheckAvailability _, ComparisonProtocol.Offer _ ->
                partition.isCaughtUp
                        ? new ComparisonProtocol.Available(getOrigin(), partition.status.branchPosition())
                        : new ComparisonProtocol.Unavailable();
            case ComparisonProtocol.Poll(int _, Round requestedRound) -> {
                ComparisonRound latestRound = joinRound(requestedRound);
                yield latestRound.round.equals(requestedRound)
                        ? latestRound.getResponse()
                        : new ComparisonProtocol.Superseded(latestRound.round);
            }
            case ComparisonProtocol.Confirm(int _, long afterPosition) -> confirmCopy(afterPosition);
        };
    }

    void cancelRound() {
        if (round != null) {
            round.cancel();
            shared.snapshots().releaseMarker(partition, round.round.markerPosition());
        }
    }

    @Override
    public void onSuperseded(Round laterRound) {
        joinRound(laterRound);
    }

    @Override
    public void onFinished(Round finishedRound, Optional<CopyReport> ownReport, Map<NodeId, Response> peerResponses) {
        long position = finishedRound.markerPosition();
        stalledPosition = round != null && round.hasStalled() ? position : 0;
        cancelRound();
        // A report from before an adoption of a branch describes another copy.
        if (ownReport.isEmpty() || ownReport.get().branchPosition() != partition.status.branchPosition()) {
            nextAvailabilityCheckNanos = context.getLoop().getMonotonicNanos() + AVAILABILITY_CHECK_INTERVAL_NANOS;
            return;
        }
        var peerReports = new ArrayList<CopyReport>();
        var availability = new TreeMap<>(peerResponses);
        peerResponses.forEach((peer, response) -> {
            if (response instanceof ComparisonProtocol.Finished(CopyReport report)) {
                peerReports.add(report);
                availability.put(peer, new ComparisonProtocol.Available(report.origin(), report.branchPosition()));
            }
        });
        // A copy under suspicion does not become trusted because the copies that could contradict it are damaged.
        boolean lacksFormerHolder = peerReports.isEmpty()
                && !partition.status.isServable()
                && peerResponses.containsValue(new ComparisonProtocol.NoCopy(true));
        CopyAssessment assessment = CopyAssessment.judgeCopy(
                ownReport.get(),
                peerReports,
                partition.history.branchPosition(),
                lacksFormerHolder || countResponses(peerResponses, ComparisonProtocol.Unavailable.class) > 0);
        shared.finishedRounds().increment();
        boolean hasEvictedFences = evictionPosition > 0 && evictionPosition <= position;
        boolean needsExactRound = !finishedRound.isExact()
                && (assessment == CopyAssessment.OUTVOTED || assessment == CopyAssessment.NO_AGREEMENT)
                && partition.isTrusted()
                && CopyAssessment.mayDifferInEncoding(ownReport.get(), peerReports);
        exactNeed = !needsExactRound ? Need.NONE : finishedRound.isRoutine() ? Need.ROUTINE : Need.URGENT;
        boolean isFinal = !needsExactRound
                && shared.trust().applyAssessment(partition, finishedRound, assessment, hasEvictedFences);
        boolean hasLaterConflict = !ownReport.get().hasConflict() && !partition.conflicts.isEmpty();
        lastAvailability = isFinal && !hasLaterConflict ? availability : null;
        evictionPosition = partition.isTrusted() ? 0 : evictionPosition;
        judgedPosition = position;
        lacksPeers = false;
        nextRoutineNanos = context.getLoop().getMonotonicNanos() + ROUTINE_RETRY_DELAY_NANOS;
    }

    private Response confirmCopy(long afterPosition) {
        if (!partition.isCaughtUp || !partition.hasVote() || !partition.isVerified()) {
            return new ComparisonProtocol.Unavailable();
        }
        if (partition.status.comparedPosition() > afterPosition) {
            return new ComparisonProtocol.Confirmed();
        }
        // A round after afterPosition may have ended undecided.
        requestComparison(Math.max(afterPosition, judgedPosition));
        return new ComparisonProtocol.Unavailable();
    }

    private boolean isRequested() {
        return requestedPosition >= Math.max(judgedPosition, partition.status.comparedPosition());
    }

    private NodeId getOrigin() {
        return partition.status.origin().orElse(context.node().nodeId());
    }

    private void adoptBranchIfChosen() {
        PartitionHistory history = partition.history;
        if (history.stopReason().equals(Optional.of(StopReason.BRANCH_CHOSEN))
                && history.chosenStore().equals(Optional.of(context.node().nodeId()))
                && partition.flushedPosition >= history.branchPosition()
                && adoptedBranchPosition < history.branchPosition()) {
            adoptedBranchPosition = history.branchPosition();
            evictionPosition = 0;
            shared.trust().adoptChosenBranch(partition);
        }
    }

    private void appendMarker(Need need) {
        boolean evictsFences =
                evictionPosition == 0 && (partition.status.isSuspect() || !partition.conflicts.isEmpty());
        boolean isExact = partition.status.isSuspect() || exactNeed != Need.NONE;
        shared.log().appendPartitionMarker(partition.index, evictsFences, position -> {
            startingNeed = Need.NONE;
            evictionPosition = evictsFences ? position : evictionPosition;
            if (!partition.isClosed()) {
                joinRound(new Round(position, isExact, need == Need.ROUTINE));
            }
        });
    }

    /** Takes part in {@code newRound} unless there is a later one, and returns the latest round. */
    private ComparisonRound joinRound(Round newRound) {
        if (round == null || newRound.markerPosition() > round.round.markerPosition()) {
            cancelRound();
            round = new ComparisonRound(context, partition, newRound, shared.hasher(), shared.client(), this);
        } else if (newRound.markerPosition() < round.round.markerPosition()) {
            shared.snapshots().releaseMarker(partition, newRound.markerPosition());
        }
        return round;
    }

    private boolean hasNews(Map<NodeId, Response> availability) {
        Map<NodeId, Response> last = lastAvailability;
        return last == null
                || !availability.keySet().containsAll(last.keySet())
                || availability.entrySet().stream()
                        .anyMatch(entry -> !(entry.getValue() instanceof ComparisonProtocol.Unavailable)
                                && !entry.getValue().equals(last.get(entry.getKey())));
    }

    private boolean hasIndependentPeer(Map<NodeId, Response> availability) {
        return availability.values().stream()
                .anyMatch(response -> response instanceof ComparisonProtocol.Available peer
                        && !peer.origin().equals(getOrigin()));
    }

    private static long countResponses(Map<NodeId, Response> responses, Class<? extends Response> type) {
        return responses.values().stream().filter(type::isInstance).count();
    }
}
