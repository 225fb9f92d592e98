package dev.wildhearth.cluster.health;

import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Spaces the verdicts of one role. A node that is fast once its work has left may have been slow because of that work,
 * and the node that took it would then be slow too. So a node that became slow soon after a verdict waits, and the
 * wait grows while this repeats. All durations are counted in rounds of the {@link SlowNodeDetector}.
 */
final class Cooldown {
    private static final int MIN_BACKOFF_ROUNDS = SlowNodeDetector.countRounds(Duration.ofSeconds(15));
    private static final int MAX_BACKOFF_ROUNDS = SlowNodeDetector.countRounds(Duration.ofHours(1));
    private static final int BACKOFF_FACTOR = 4;

    /** A verdict this soon after the end of a wait is a repetition. */
    private static final int REPETITION_ROUNDS = SlowNodeDetector.countRounds(Duration.ofSeconds(30));

    /** A node that is still an outlier this long after its verdict is slow without its work, which ends the wait. */
    private static final int CONFIRMATION_ROUNDS = SlowNodeDetector.countRounds(Duration.ofSeconds(8));

    private @Nullable NodeId lastNode;
    private long roundsSinceVerdict;
    private int backoffRounds;

    void recordAssessment(NodeId nodeId) {
        if (backoffRounds == 0 || roundsSinceVerdict > backoffRounds + REPETITION_ROUNDS) {
            backoffRounds = MIN_BACKOFF_ROUNDS;
        } else if (roundsSinceVerdict >= backoffRounds) {
            backoffRounds = Math.min(BACKOFF_FACTOR * backoffRounds, MAX_BACKOFF_ROUNDS);
        }
        lastNode = nodeId;
        roundsSinceVerdict = 0;
    }

    void recordRound(Predicate<NodeId> isOutlier) {
        roundsSinceVerdict++;
        if (lastNode != null && roundsSinceVerdict == CONFIRMATION_ROUNDS && isOutlier.test(lastNode)) {
            backoffRounds = 0;
        }
    }

    /** {@code suspectedRoundCount} tells when {@code nodeId} became slow. A relapse of the last node never waits. */
    boolean allowsVerdict(NodeId nodeId, long suspectedRoundCount) {
        long onsetRounds = roundsSinceVerdict - suspectedRoundCount;
        boolean followsVerdict = onsetRounds >= 0 && onsetRounds < MIN_BACKOFF_ROUNDS;
        return !followsVerdict || roundsSinceVerdict >= backoffRounds || nodeId.equals(lastNode);
    }
}
