package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.POSITION;
import static dev.wildhearth.checker.RunFixture.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class StorageCheckTest {
    static final List<String> FILE_NAMES = List.of(
            "shard-0.history",
            "lock-1.leases",
            "faults.timeline",
            "final-state/manifest",
            "final-state/partition-0.chunkstore-1",
            "final-state/partition-1.chunkstore-2");

    @TempDir
    Path directory;

    private RunFixture run;

    @BeforeEach
    void createRun() {
        run = new RunFixture(directory);
        run.placeStone(POSITION, 9);
    }

    @Test
    void detectsVersionWrittenTwice() {
        run.replaceLastDelta(1, 1);

        run.assertViolations(Invariant.SINGLE_HISTORY);
    }

    @Test
    void detectsRepeatedMachineStep() {
        run.commitWrites(
                0,
                1,
                1000,
                new RunFixture.ResourceWrite(RunFixture.CHUNK_ID, new Write.MachineWrite(1, 1000, new byte[0])));
        var step = new RunFixture.ResourceWrite(RunFixture.CHUNK_ID, new Write.StepWrite(1, 40));
        run.commitWrites(0, 1, 1000, step);
        run.assertValid();

        run.commitWrites(0, 1, 1000, step);

        run.assertViolations(Invariant.EXACTLY_ONCE);
    }

    @Test
    void detectsStaleToken() {
        run.replaceLease(INVENTORY.resourceId());
        run.placeStone(createPosition(2), 8);
        run.placeStone(createPosition(3), 7);
        run.assertValid();

        run.replaceLastDelta(4, 1);
        assertThat(run.assertViolations(Invariant.FENCING).toString())
                .contains("highestToken=3 resource=player(1) version=4 token=1");
    }

    @Test
    void detectsTokenOfAnotherResource() {
        run.replaceLastDelta(2, 2);

        run.assertViolations(Invariant.FENCING);
    }

    @Test
    void detectsReplicaWithAnotherTrail() {
        run.replicaCorruption = records -> records.set(0, new StorageRecord.TrailDigest(0, 99));

        run.assertViolations(Invariant.SINGLE_HISTORY);
    }

    @Test
    void detectsReplicaThatLostResource() {
        run.replicaCorruption = List::removeLast;

        assertThat(run.assertViolations(Invariant.SINGLE_HISTORY).toString())
                .contains("store=chunkstore-2 resource=chunk(0,0)");
    }

    @Test
    void detectsReplicaThatLostOrChangedLoadedChunk() {
        ResourceState loadedChunk = createLoadedChunk(1);
        run.loadedChunks.add(loadedChunk);
        run.assertValid();

        run.replicaCorruption = records -> records.remove(loadedChunk);
        assertThat(run.assertViolations(Invariant.SINGLE_HISTORY).toString()).contains("actual=absent");

        run.replicaCorruption = records -> Collections.replaceAll(records, loadedChunk, createLoadedChunk(2));
        run.assertViolations(Invariant.SINGLE_HISTORY);
    }

    private static ResourceState createLoadedChunk(int checksum) {
        return new ResourceState(
                RunFixture.CHUNK_ID + 2, 0, 0, 0, 0, new byte[0], List.of(new Write.DataWrite("padding", new byte[] {
                    (byte) checksum
                })));
    }

    @Test
    void detectsReplicaWithOtherBlocksAndSlots() {
        run.replicaCorruption = records -> {
            var state = (ResourceState) records.removeLast();
            records.add(new ResourceState(
                    state.resourceId(),
                    state.version(),
                    state.blockVersion(),
                    0,
                    state.lastSequenceNumber(),
                    new byte[0],
                    List.of()));
        };

        assertThat(run.assertViolations(Invariant.SINGLE_HISTORY).toString())
                .contains("field=blockDigest", "container=0");
    }

    @Test
    void failsWithTooFewReplicas() {
        run.expectedReplicaCount = 3;

        run.assertViolations(Invariant.COMPLETE_EVIDENCE);
    }

    @Test
    void failsWithMissingShard() {
        run.history.set(0, new HistoryRecord.Shard(0, 2));

        run.assertViolations(Invariant.COMPLETE_EVIDENCE);
    }

    @Test
    void failsWithTrimmedTrail() {
        run.trimmedPosition = 1;
        run.writeEvidence();

        assertNoInvariantShown();
    }

    @ParameterizedTest
    @FieldSource("FILE_NAMES")
    void failsWithCorruptTruncatedOrMissingFile(String fileName) throws IOException {
        run.assertValid();
        Path file = directory.resolve(fileName);
        byte[] contents = Files.readAllBytes(file);

        Files.write(file, Arrays.copyOf(contents, contents.length - 1));
        assertNoInvariantShown();

        contents[contents.length / 2] ^= 1;
        Files.write(file, contents);
        assertNoInvariantShown();

        Files.delete(file);
        assertNoInvariantShown();
    }

    private void assertNoInvariantShown() {
        CheckResult checkResult = run.checkEvidence();
        assertThat(checkResult.isPassed()).isFalse();
        assertThat(checkResult.getInvariants()).doesNotContainValue(true);
    }
}
