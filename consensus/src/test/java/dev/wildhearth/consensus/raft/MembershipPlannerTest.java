package dev.wildhearth.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipPlannerTest {
    private static final Membership INITIAL = new Membership(listIds(0, 1, 2), listIds(0, 1, 2), listIds());
    private static final Membership LEARNING = new Membership(listIds(0, 1, 2), listIds(0, 1, 3), listIds());
    private static final Membership PROMOTED = new Membership(listIds(0, 1, 2, 3), listIds(0, 1, 3), listIds());
    private static final Membership REPLACED = new Membership(listIds(0, 1, 3), listIds(0, 1, 3), listIds(2));

    @Test
    void addsLearnerThenPromotesItThenRetiresOldVoter() {
        var steps = Stream.iterate(
                INITIAL, current -> MembershipPlanner.planNextStep(current, listIds(0, 1, 3), _ -> true));

        assertThat(steps.limit(5)).containsExactly(INITIAL, LEARNING, PROMOTED, REPLACED, REPLACED);
    }

    @Test
    void waitsForHealthyLearnerAndHealthyRemainingMajority() {
        assertThat(MembershipPlanner.planNextStep(LEARNING, listIds(0, 1, 3), listIds(0, 1, 2)::contains))
                .isEqualTo(LEARNING);
        assertThat(MembershipPlanner.planNextStep(PROMOTED, listIds(0, 1, 3), listIds(0, 2)::contains))
                .isEqualTo(PROMOTED);
    }

    @Test
    void oldClusterFileCancelsLearnerButNeverRevertsVoters() {
        assertThat(MembershipPlanner.planNextStep(LEARNING, listIds(0, 1, 2), _ -> true))
                .isEqualTo(INITIAL);
        assertThat(MembershipPlanner.planNextStep(PROMOTED, listIds(0, 1, 2), _ -> true))
                .isEqualTo(REPLACED);
        assertThat(MembershipPlanner.planNextStep(REPLACED, listIds(0, 1, 2), _ -> true))
                .isEqualTo(REPLACED);
    }

    @Test
    void ignoresUnsupportedGroupSize() {
        assertThat(MembershipPlanner.planNextStep(INITIAL, listIds(3), _ -> true))
                .isEqualTo(INITIAL);
    }

    private static List<NodeId> listIds(int... indexes) {
        return Arrays.stream(indexes)
                .mapToObj(index -> new NodeId(Role.LOCK, index))
                .toList();
    }
}
