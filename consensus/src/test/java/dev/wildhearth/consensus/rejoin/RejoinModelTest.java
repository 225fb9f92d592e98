package dev.wildhearth.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.rejoin.RejoinModel.Mutation;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoinModelTest {
    @ParameterizedTest
    @CsvSource({"3, ACTIVE, 2, 2, 1", "3, RECOVERING, 2, 3, 0", "5, RECOVERING, 1, 1, 0"})
    void isSafeWithOneRollback(
            int replicaCount, VoterStatus initialStatus, int maxTerm, int maxEntryCount, int maxRestartCount) {
        var result = exploreModel(new RejoinModel(
                replicaCount, initialStatus, maxTerm, maxEntryCount, maxRestartCount, 1, Mutation.NONE));

        assertThat(result.counterexample()).isEmpty();
    }

    /** Takes minutes and several GB of heap. */
    @EnabledIfSystemProperty(named = "consensus.largeModel", matches = "true")
    @ParameterizedTest
    @CsvSource({"3, ACTIVE, 3, 3, 1", "3, RECOVERING, 3, 3, 1", "5, ACTIVE, 2, 2, 0", "5, RECOVERING, 2, 2, 0"})
    void isSafeWithinLargerBounds(
            int replicaCount, VoterStatus initialStatus, int maxTerm, int maxEntryCount, int maxRestartCount) {
        isSafeWithOneRollback(replicaCount, initialStatus, maxTerm, maxEntryCount, maxRestartCount);
    }

    @ParameterizedTest
    @CsvSource({
        "ELECTION_TRUSTS_RECOVERING_VOTERS, 1",
        "COMMIT_TRUSTS_RECOVERING_VOTERS, 1",
        "REJOIN_BEFORE_COMMIT, 1",
        "REJOIN_WITHOUT_NONCE, 1",
        "VOTE_IS_REPEATED, 1",
        "NONE, 2"
    })
    void isUnsafeWithoutEachRuleOrWithSecondRollback(Mutation mutation, int maxRollbackCount) {
        var result = exploreModel(new RejoinModel(3, VoterStatus.ACTIVE, 2, 3, 0, maxRollbackCount, mutation));

        assertThat(result.counterexample()).isNotEmpty();
    }

    private static RejoinModel.Result exploreModel(RejoinModel model) {
        var result = model.exploreStates();
        System.out.println(model + " " + result);
        return result;
    }
}
