package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.CHUNK_ID;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.POSITION;
import static dev.wildhearth.checker.RunFixture.SESSION_ID;
import static dev.wildhearth.checker.RunFixture.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.EventKind;
import dev.wildhearth.checker.format.LeaseRecord.LeaseEvent;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.protocol.game.ActionId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseCheckTest {
    private static final long SECOND_SESSION_ID = 2;
    private static final long FAULT_START_MILLIS = 5000;
    private static final long FAULT_END_MILLIS = 9000;
    private static final long DURING_FAULT_MILLIS = 7000;

    private RunFixture run;

    @BeforeEach
    void createRun(@TempDir Path directory) {
        run = new RunFixture(directory);
        run.addLeaseEvent(EventKind.SESSION_START, SECOND_SESSION_ID, 0, 0);
    }

    @Test
    void acceptsGrantAfterHoldersSessionEnded() {
        run.addLeaseEvent(EventKind.SESSION_END, SESSION_ID, 0, 0);
        run.addLeaseEvent(EventKind.GRANT, SECOND_SESSION_ID, INVENTORY.resourceId(), 2);

        run.assertValid();
    }

    @Test
    void detectsOverlappingLeases() {
        run.addLeaseEvent(EventKind.GRANT, SECOND_SESSION_ID, INVENTORY.resourceId(), 2);

        run.assertViolations(Invariant.LEASE_EXCLUSION);
    }

    @Test
    void detectsRepeatedToken() {
        run.addLeaseEvent(EventKind.GRANT, SECOND_SESSION_ID, CHUNK_ID, 1);

        run.assertViolations(Invariant.LEASE_EXCLUSION);
    }

    @Test
    void detectsGrantToEndedSession() {
        run.addLeaseEvent(EventKind.SESSION_END, SECOND_SESSION_ID, 0, 0);
        run.addLeaseEvent(EventKind.GRANT, SECOND_SESSION_ID, CHUNK_ID, 2);

        run.assertViolations(Invariant.LEASE_EXCLUSION);
    }

    @Test
    void detectsReleaseByAnotherSession() {
        run.addLeaseEvent(EventKind.RELEASE, SECOND_SESSION_ID, INVENTORY.resourceId(), 1);

        run.assertViolations(Invariant.LEASE_EXCLUSION);
    }

    @Test
    void detectsTwoEventsWithOneIndex() {
        run.journal.add(run.journal.getLast());
        run.assertValid();

        run.journal.add(new LeaseEvent(1, EventKind.GRANT, SECOND_SESSION_ID, INVENTORY.resourceId(), 1, 1000, 2000));
        run.assertViolations(Invariant.LEASE_EXCLUSION);
    }

    @Test
    void reportsOnlyIncompleteEvidenceIfNoJournalWasRead() {
        run.journal.subList(1, run.journal.size()).clear();
        run.journal.add(new LeaseRecord.CollectionFailure("the lease journal is off"));

        run.assertViolations(Invariant.COMPLETE_EVIDENCE);
    }

    @Test
    void failsWithGapInJournal() {
        run.journal.removeLast();
        run.replaceLease(CHUNK_ID);

        run.assertViolations(Invariant.COMPLETE_EVIDENCE);
    }

    @Test
    void detectsGrantWithoutMajority() {
        run.nowMillis = DURING_FAULT_MILLIS;
        run.replaceLease(CHUNK_ID);
        run.faults.addNodeOutage("lock-2", FAULT_START_MILLIS, FAULT_END_MILLIS);
        run.assertValid();

        run.faults.addLinkOutage("lock-3", "lock-1", FAULT_START_MILLIS, FAULT_END_MILLIS);
        run.assertViolations(Invariant.LOCK_MAJORITY);
    }

    @Test
    void detectsRenewalWithoutMajority() {
        addMajorityOutage();
        run.journal.add(new LeaseRecord.Renewal(SESSION_ID, DURING_FAULT_MILLIS, FAULT_END_MILLIS + 1));
        run.journal.add(new LeaseRecord.Renewal(SESSION_ID, FAULT_START_MILLIS - 1, DURING_FAULT_MILLIS));
        run.assertValid();

        run.journal.add(new LeaseRecord.Renewal(SESSION_ID, DURING_FAULT_MILLIS, DURING_FAULT_MILLIS));
        run.assertViolations(Invariant.LOCK_MAJORITY);
    }

    @Test
    void ignoresTimestampsOfSteppedClock() {
        addMajorityOutage();
        run.faults.addClockStep("lock-1", 0, 2000);
        run.journal.add(new LeaseRecord.Renewal(SESSION_ID, DURING_FAULT_MILLIS, DURING_FAULT_MILLIS));

        run.assertValid();
    }

    @Test
    void detectsSaveByIsolatedWorker() {
        run.nowMillis = DURING_FAULT_MILLIS;
        run.placeStone(POSITION, 9);
        run.faults.addLinkOutage(WORKER, "lock-1", FAULT_START_MILLIS, FAULT_END_MILLIS);
        run.faults.addLinkOutage("worker-2", "lock-2", FAULT_START_MILLIS, FAULT_END_MILLIS);
        run.assertValid();

        run.faults.addLinkOutage("lock-2", WORKER, FAULT_START_MILLIS, FAULT_END_MILLIS);
        assertThat(run.assertViolations(Invariant.NO_ISOLATED_SAVES).toString())
                .contains("worker=worker-1", "sequenceNumber=2");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void detectsIsolatedBatchWithoutReply(boolean hasReplyDuringFault, boolean hasAccurateClock) {
        addMajorityOutage();
        if (!hasAccurateClock) {
            run.faults.addClockStep(WORKER, 0, 0);
        }
        run.nowMillis = FAULT_START_MILLIS - 1000;
        long playerId = RunFixture.PLAYER_ID;
        var placement = RunFixture.createPlacement(POSITION);
        long firstNumber = run.sendEdit(playerId, ActionId.PLACE_BLOCK, placement, EditStatus.UNKNOWN);
        run.addRequest(new SentEdit(
                playerId,
                run.permissions,
                firstNumber + 1,
                ActionId.PLACE_BLOCK_VALUE,
                placement.toByteArray(),
                EditStatus.REJECTED,
                run.nowMillis,
                hasReplyDuringFault ? DURING_FAULT_MILLIS + 10 : FAULT_END_MILLIS));
        for (long number : List.of(firstNumber, firstNumber + 1)) {
            // Only the first batch closes during the fault, and only the second has a reply.
            run.nowMillis = number == firstNumber ? DURING_FAULT_MILLIS : FAULT_START_MILLIS;
            run.commitWrites(
                    playerId,
                    number,
                    ActionId.PLACE_BLOCK_VALUE,
                    RunFixture.writeOutcome(playerId, number, EditStatus.REJECTED));
        }

        if (hasReplyDuringFault && hasAccurateClock) {
            assertThat(run.assertViolations(Invariant.NO_ISOLATED_SAVES).violations())
                    .singleElement()
                    .asString()
                    .contains("worker=worker-1", "sequenceNumber=" + firstNumber);
        } else {
            run.assertValid();
        }
    }

    private void addMajorityOutage() {
        run.faults.addNodeOutage("lock-2", FAULT_START_MILLIS, FAULT_END_MILLIS);
        run.faults.addNodeOutage("lock-3", FAULT_START_MILLIS, FAULT_END_MILLIS);
    }
}
