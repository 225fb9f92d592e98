package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The digests that copies have returned for one call. Each copy answers at its own position, so digests of a changing
 * resource differ. The call is then repeated in rounds, which ask all copies to answer at one position.
 */
final class ReadVotes {
    private record Entry(NodeId store, ReadDigest digest) {}

    /** A slow copy's digest can match one of up to 16 s ago, during which two others vote every 500 ms. */
    private static final int MAX_ENTRY_COUNT = 64;

    private static final long MIN_WAIT_NANOS = Duration.ofMillis(10).toNanos();
    private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Replaces {@link #MAX_WAIT_NANOS} while the resource changes, and no copy contradicts another. */
    private static final long MAX_CHANGING_WAIT_NANOS = Duration.ofSeconds(16).toNanos();
    /** A round's target position is expected after this multiple of the longest round's duration. */
    private static final int ROUND_GROWTH_FACTOR = 2;

    private static final long OVERDUE_ROUND_NANOS = Duration.ofMillis(500).toNanos();

    private final List<Entry> entries = new ArrayList<>(2);
    private final List<NodeId> roundVoters = new ArrayList<>(2);
    private int roundNumber;
    private long roundStartNanos;
    private long roundStartPosition;
    private long previousRoundStartPosition;
    private long maxPosition;
    /** When {@link #maxPosition} and {@link #roundStartPosition} were first reported. */
    private long maxPositionNanos;

    private long roundStartPositionNanos;
    private long maxRoundNanos;
    private long waitLimitNanos = MAX_WAIT_NANOS;

    /** Whether two digests of one version have differed. Lag explains other differences without a decoding of blocks. */
    private boolean needsExactHash;

    /** Whether the current round's target is extrapolated from the changes of the resource. */
    private boolean hasEstimatedTarget;

    private Optional<ReadProtocol.Recheck> recheck = Optional.empty();

    int getRoundNumber() {
        return roundNumber;
    }

    /**
     * Returns the parameters of the current round for {@code store}, unless it is the first. Copies that contradict each
     * other end their rounds without a third one that lags. That one therefore answers at a position that they have passed.
     */
    Optional<ReadProtocol.Recheck> createRecheck(NodeId store) {
        if (roundNumber > 0
                && entries.stream()
                        .noneMatch(entry ->
                                entry.store().equals(store) && entry.digest().position() >= previousRoundStartPosition)
                && hasContradiction()) {
            return Optional.of(new ReadProtocol.Recheck(maxPosition, MAX_CHANGING_WAIT_NANOS, needsExactHash));
        }
        return recheck;
    }

    /** Returns whether the round has waited long for a position that the log may reach much later, or never. */
    boolean isRoundOverdue(long nowNanos) {
        return hasEstimatedTarget && nowNanos - roundStartNanos >= OVERDUE_ROUND_NANOS;
    }

    int countRoundVoters() {
        return roundVoters.size();
    }

    boolean hasVotedInRound(NodeId store) {
        return roundVoters.contains(store);
    }

    boolean hasSingleVoter() {
        return entries.stream().map(Entry::store).distinct().count() == 1;
    }

    void addDigest(NodeId store, ReadDigest digest, int requestRoundNumber, long nowNanos) {
        if (entries.size() == MAX_ENTRY_COUNT) {
            entries.removeFirst();
        }
        for (Entry entry : entries) {
            needsExactHash |= entry.digest().version() == digest.version()
                    && !entry.digest().matchesDigest(digest);
        }
        entries.add(new Entry(store, digest));
        if (digest.position() > maxPosition) {
            maxPosition = digest.position();
            maxPositionNanos = nowNanos;
        }
        if (requestRoundNumber == roundNumber) {
            roundVoters.add(store);
        }
    }

    /**
     * Returns the highest position up to which {@code quorum} copies have returned {@code digest}. A higher one is
     * unconfirmed, because a copy with an old row matches a copy that lags.
     */
    OptionalLong findAgreedPosition(ReadDigest digest, int quorum) {
        var voters = new ArrayList<NodeId>(quorum);
        long position = Long.MAX_VALUE;
        for (Entry entry : entries.reversed()) {
            if (entry.digest().matchesDigest(digest) && !voters.contains(entry.store())) {
                voters.add(entry.store());
                position = Math.min(position, entry.digest().position());
                if (voters.size() == quorum) {
                    return OptionalLong.of(position);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the number of copies that have contradicted {@code digest}. */
    long countContradictions(ReadDigest digest) {
        return entries.stream()
                .filter(entry -> entry.digest().contradictsDigest(digest))
                .map(Entry::store)
                .distinct()
                .count();
    }

    /**
     * The first repetition lets the copies that lag catch up. Later ones name a position that no copy has reached yet, so
     * that they end however often the resource changes. Their lead and timeout grow until they cover the slowest voter's
     * round trip and lag. The wait also paces a call that finds no majority.
     */
    void startRound(long nowNanos) {
        boolean isChanging = isChanging();
        if (roundNumber == 0) {
            recheck = Optional.of(new ReadProtocol.Recheck(
                    maxPosition, isChanging ? MAX_CHANGING_WAIT_NANOS : MAX_WAIT_NANOS, needsExactHash));
        } else {
            long roundNanos = Math.max(1, nowNanos - roundStartNanos);
            maxRoundNanos = Math.max(maxRoundNanos, roundNanos);
            waitLimitNanos = isChanging
                    ? Math.min(ROUND_GROWTH_FACTOR * waitLimitNanos, MAX_CHANGING_WAIT_NANOS)
                    : MAX_WAIT_NANOS;
            long leadNanos = Math.min(ROUND_GROWTH_FACTOR * maxRoundNanos, waitLimitNanos / 2);
            long sampleNanos = Math.max(roundNanos, maxPositionNanos - roundStartPositionNanos);
            long leadPositions = (long) ((double) (maxPosition - roundStartPosition) * leadNanos / sampleNanos);
            recheck = Optional.of(new ReadProtocol.Recheck(
                    maxPosition + Math.max(1, leadPositions), Math.max(MIN_WAIT_NANOS, 2 * leadNanos), needsExactHash));
        }
        hasEstimatedTarget = roundNumber > 0 && isChanging;
        roundNumber++;
        roundStartNanos = nowNanos;
        previousRoundStartPosition = roundStartPosition;
        roundStartPosition = maxPosition;
        roundStartPositionNanos = maxPositionNanos;
        roundVoters.clear();
    }

    /** Returns whether the digests differ in their versions, and their positions explain that. */
    private boolean isChanging() {
        return entries.stream()
                                .mapToLong(entry -> entry.digest().version())
                                .distinct()
                                .count()
                        > 1
                && !hasContradiction();
    }

    private boolean hasContradiction() {
        return entries.stream().anyMatch(entry -> countContradictions(entry.digest()) > 0);
    }
}
