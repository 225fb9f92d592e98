package dev.wildhearth.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.rejoin.RejoinModel.Mutation;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The columns are those of {@link RejoinModel}. */
class RejoinModelTest {
    @ParameterizedTest
    @CsvSource({
        "012, ACTIVE, 2, 0, 2, 1, 1",
        "012, RECOVERING, 2, 0, 3, 0, 1",
        "01234, ACTIVE, 2, 2, 1, 0, 2",
        "01234, RECOVERING, 2, 2, 1, 0, 2",
        "012 0123, ACTIVE, 2, 2, 1, 0, 1",
        "0123 013, ACTIVE, 2, 2, 1, 0, 1"
    })
    void isSafeWhileMinorityOfDisksRollsBack(
            String memberships,
            VoterStatus initialStatus,
            int maxTerm,
            int maxCandidacyCount,
            int maxEntryCount,
            int maxRestartCount,
            int maxRollbackCount) {
        var result = exploreModel(new RejoinModel(
                memberships,
                initialStatus,
                maxTerm,
                maxCandidacyCount,
                maxEntryCount,
                maxRestartCount,
                maxRollbackCount,
                Mutation.NONE));

        assertThat(result.counterexample()).isEmpty();
    }

    /** Takes minutes and several GB of heap. */
    @EnabledIfSystemProperty(named = "consensus.largeModel", matches = "true")
    @ParameterizedTest
    @CsvSource({
        "012, ACTIVE, 3, 0, 3, 1, 1",
        "012, RECOVERING, 3, 0, 3, 1, 1",
        "01234, ACTIVE, 2, 0, 1, 0, 2",
        "01234, ACTIVE, 2, 2, 2, 0, 2",
        "01234, RECOVERING, 2, 2, 2, 0, 2",
        "012 0123 013, ACTIVE, 2, 2, 2, 0, 1",
        "012 0123 01234, ACTIVE, 2, 2, 2, 0, 1",
        "01234 0123 012, ACTIVE, 2, 2, 2, 0, 1",
        "01234 012345, ACTIVE, 2, 2, 1, 0, 2",
        "012345 01235, ACTIVE, 2, 2, 1, 0, 2"
    })
    void isSafeWithinLargerBounds(
            String memberships,
            VoterStatus initialStatus,
            int maxTerm,
            int maxCandidacyCount,
            int maxEntryCount,
            int maxRestartCount,
            int maxRollbackCount) {
        isSafeWhileMinorityOfDisksRollsBack(
                memberships,
                initialStatus,
                maxTerm,
                maxCandidacyCount,
                maxEntryCount,
                maxRestartCount,
                maxRollbackCount);
    }

    @ParameterizedTest
    @CsvSource({
        "ELECTION_TRUSTS_RECOVERING_VOTERS, 012, 3, 1",
        "COMMIT_TRUSTS_RECOVERING_VOTERS, 012, 3, 1",
        "REJOIN_BEFORE_COMMIT, 012, 3, 1",
        "REJOIN_WITHOUT_NONCE, 012, 3, 1",
        "VOTE_IS_REPEATED, 012, 3, 1",
        "MAJORITY_PLUS_ONE_IS_A_QUORUM, 01234, 1, 2",
        "CHANGE_BEFORE_PREVIOUS_COMMITS, 012 0123 013, 2, 0",
        "NONE, 012, 3, 2"
    })
    void isUnsafeWithoutEachRuleOrWhenMajorityRollsBack(
            Mutation mutation, String memberships, int maxEntryCount, int maxRollbackCount) {
        var result = exploreModel(
                new RejoinModel(memberships, VoterStatus.ACTIVE, 2, 2, maxEntryCount, 0, maxRollbackCount, mutation));

        assertThat(result.counterexample()).isNotEmpty();
    }

    private static RejoinModel.Result exploreModel(RejoinModel model) {
        var result = model.exploreStates();
        System.out.println(model + " " + result);
        return result;
    }
}
