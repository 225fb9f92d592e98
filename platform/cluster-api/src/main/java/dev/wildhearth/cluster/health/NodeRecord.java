package dev.wildhearth.cluster.health;

import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a {@link SlowNodeDetector} remembers of one node. All durations are counted in its rounds. */
final class NodeRecord {
    /** A node must be an outlier for over two windows of samples, so that two pauses are not enough. */
    private static final int VERDICT_SCORE = 9;

    /** A new process is slow while it loads classes and opens connections, so it must be an outlier for longer. */
    private static final int STARTUP_ROUNDS = SlowNodeDetector.countRounds(Duration.ofSeconds(8));

    private static final int MIN_RECOVERY_ROUNDS = SlowNodeDetector.countRounds(Duration.ofSeconds(10));
    private static final int MAX_RECOVERY_ROUNDS = SlowNodeDetector.countRounds(Duration.ofMinutes(20));

    /** A verdict this soon after the previous one doubles the recovery time. */
    private static final int RELAPSE_ROUNDS = SlowNodeDetector.countRounds(Duration.ofMinutes(5));

    /** Rises in each round in which the node is an outlier, and falls in each other round in which it answers. */
    private int score;

    /** The rounds since {@link #score} was last 0. */
    private long suspectedRoundCount;

    /** The measurement of the last round, if it was an outlier. */
    private @Nullable Verdict evidence;

    /** The factor by which the node exceeded the limits when it last was an outlier. */
    private double excess;

    private @Nullable Verdict verdict;
    private int recoveryRounds = MIN_RECOVERY_ROUNDS;

    /** The consecutive rounds in which the node was far from being an outlier, or did not answer. */
    private int normalRoundCount;

    private int roundsSinceVerdict = RELAPSE_ROUNDS;
    private int silentRoundCount;
    private int remainingStartupRounds;

    void recordOutlier(Verdict newEvidence, double newExcess) {
        silentRoundCount = 0;
        excess = newExcess;
        evidence = newEvidence;
        score = Math.min(score + 1, VERDICT_SCORE);
        normalRoundCount = 0;
    }

    /** {@code isNormal} is false for a delay that is only a little below that of an outlier. */
    void recordNonOutlier(boolean isNormal) {
        silentRoundCount = 0;
        evidence = null;
        score = Math.max(score - 1, 0);
        normalRoundCount = isNormal ? Math.min(normalRoundCount + 1, MAX_RECOVERY_ROUNDS) : 0;
    }

    /** A short silence keeps the score, because a very slow node answers in few rounds. A long one is a restart. */
    void recordSilence() {
        evidence = null;
        normalRoundCount = Math.min(normalRoundCount + 1, MAX_RECOVERY_ROUNDS);
        silentRoundCount = Math.min(silentRoundCount + 1, MAX_RECOVERY_ROUNDS);
        if (silentRoundCount > VERDICT_SCORE) {
            score = 0;
            remainingStartupRounds = STARTUP_ROUNDS;
        }
    }

    /** Begins a round in which {@code currentVerdict} is in effect, and returns whether that verdict is new. */
    boolean startRound(Optional<Verdict> currentVerdict) {
        boolean isNew = verdict == null && currentVerdict.isPresent();
        if (isNew) {
            recoveryRounds = roundsSinceVerdict < RELAPSE_ROUNDS
                    ? Math.min(2 * recoveryRounds, MAX_RECOVERY_ROUNDS)
                    : MIN_RECOVERY_ROUNDS;
        }
        remainingStartupRounds = Math.max(remainingStartupRounds - 1, 0);
        suspectedRoundCount = score == 0 ? 0 : suspectedRoundCount + 1;
        verdict = currentVerdict.orElse(null);
        roundsSinceVerdict = verdict == null ? Math.min(roundsSinceVerdict + 1, RELAPSE_ROUNDS) : 0;
        return isNew;
    }

    boolean isSuspected() {
        return score > 0;
    }

    /** Returns whether the node is at least halfway to a verdict, and exceeds the limits by {@code minExcess}. */
    boolean isLastingOutlier(double minExcess) {
        return 2 * score > VERDICT_SCORE && excess >= minExcess;
    }

    boolean isOutlier() {
        return evidence != null;
    }

    long getSuspectedRoundCount() {
        return suspectedRoundCount;
    }

    int getNormalRoundCount() {
        return normalRoundCount;
    }

    /** Returns the verdict in effect, unless the node has recovered. */
    Optional<Verdict> findValidVerdict() {
        return normalRoundCount < recoveryRounds ? Optional.ofNullable(verdict) : Optional.empty();
    }

    /** Returns the evidence for a first verdict, if the node has been an outlier for long enough and still is one. */
    Optional<Verdict> findNewVerdict() {
        return verdict == null && score == VERDICT_SCORE && remainingStartupRounds == 0
                ? Optional.ofNullable(evidence)
                : Optional.empty();
    }
}
