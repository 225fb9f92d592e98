package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LogStateMachineTest {
    private static final long INITIAL_COUNTER = LogCluster.WORLD.getInitialCounter();
    private static final SessionId SESSION_ID = SessionId.of(1, 1);
    private static final CommitRequest.Fence FENCE =
            new CommitRequest.Fence(ResourceId.ofChunk(1, 1), new FencingToken(INITIAL_COUNTER + 1));
    private static final List<NodeId> STORES = IntStream.range(0, 3)
            .mapToObj(index -> new NodeId(Role.CHUNKSTORE, index))
            .toList();
    private static final int PAGE_SIZED_BATCH_BYTES = 20_000;

    private final List<LeaderMessage> answers = new ArrayList<>();
    private final LogStateMachine state = createState();

    @Test
    void gapChangesNothingAndDuplicateGetsFirstAnswer() {
        state.apply(encodeBatch(2, Long.BYTES));
        assertThat(answers.getLast()).isEqualTo(new LeaderMessage.StreamStatus(SESSION_ID, 1, 0, 0, Optional.empty()));

        LongStream.of(1, 3, 2, 1, 2).forEach(sequenceNumber -> state.apply(encodeBatch(sequenceNumber, Long.BYTES)));

        assertThat(answers.getLast()).isEqualTo(createAcceptedStatus(2));
        assertThat(state.getPartitions().getPosition()).isEqualTo(INITIAL_COUNTER + 2);
    }

    @Test
    void resendOfEndedSessionGetsFirstAnswerAndNeverLandsAgain() {
        state.apply(encodeBatch(1, Long.BYTES));
        endSessions(List.of(SESSION_ID));
        state.apply(encodeBatch(1, Long.BYTES));
        assertThat(answers.getLast()).isEqualTo(createAcceptedStatus(1));

        endSessions(IntStream.range(0, SessionTable.MAX_TOMBSTONE_COUNT)
                .mapToObj(index -> SessionId.of(1, index + 2L))
                .toList());
        assertThat(state.getSessions().hasEnded(SESSION_ID)).isFalse();
        applyFence(state);
        state.apply(encodeBatch(1, Long.BYTES));

        assertThat(state.getFenceEntryCount()).isZero();
        assertThat(state.getPartitions().getPosition()).isEqualTo(INITIAL_COUNTER + 1);
    }

    @Test
    void withdrawnOrRolledBackReportDoesNotCountTowardMajority() {
        LongStream.rangeClosed(1, 3)
                .forEach(sequenceNumber -> state.apply(encodeBatch(sequenceNumber, PAGE_SIZED_BATCH_BYTES)));
        RecordPages records = state.getPartitions().getPartition(0).getRecords();

        reportFlushed(0, INITIAL_COUNTER + 3);
        applyCommand(
                state,
                new LogCommand.RecordProgress(List.of(new LogCommand.StoreProgress(STORES.getFirst(), List.of()))));
        reportFlushed(1, INITIAL_COUNTER + 3);
        reportFlushed(2, INITIAL_COUNTER + 1000);
        assertThat(records.getTruncatedPosition()).isEqualTo(INITIAL_COUNTER);

        reportFlushed(0, INITIAL_COUNTER + 1);
        assertThat(records.getTruncatedPosition()).isEqualTo(INITIAL_COUNTER + 1);
    }

    @Test
    void restoredStateEvolvesIdenticallyAndSnapshotIsImmutable() {
        var random = new SplittableRandom(1);
        LogStateMachine restoredState = createState();
        for (int sequenceNumber = 1; sequenceNumber <= 100; sequenceNumber++) {
            List<Supplier<byte[]>> snapshot = state.takeSnapshot();
            byte[] command = encodeBatch(sequenceNumber, random.nextInt(Long.BYTES, 2000));
            state.apply(command);

            restoredState.restoreSnapshot(encodeParts(snapshot));
            restoredState.apply(command);

            assertThat(encodeParts(restoredState.takeSnapshot()))
                    .containsExactlyElementsOf(encodeParts(state.takeSnapshot()));
        }
    }

    @Test
    void snapshotKeepsDiscardedPositionsOfEachPartition() {
        long[] copyPositions = LongStream.range(0, LogCluster.WORLD.partitionCount())
                .map(index -> INITIAL_COUNTER + 10 + index)
                .toArray();
        applyCommand(state, new LogCommand.AcceptRollback(1, 7, INITIAL_COUNTER + 1000, copyPositions));
        LogStateMachine restoredState = createState();

        restoredState.restoreSnapshot(encodeParts(state.takeSnapshot()));

        assertThat(LongStream.rangeClosed(INITIAL_COUNTER, INITIAL_COUNTER + 2000)
                        .filter(position -> restoredState.getRollbacks().isDiscardedPosition(1, position)))
                .containsExactlyElementsOf(LongStream.rangeClosed(INITIAL_COUNTER + 12, INITIAL_COUNTER + 1000)
                        .boxed()
                        .toList());
    }

    @Test
    void recordsOnlyFirstReportOfEachRolloutAndNoStaleOne() {
        reportRollout(0, "", 1);
        state.apply(encodeBatch(1, Long.BYTES));
        reportRollout(1, "first", 1);
        state.apply(encodeBatch(2, Long.BYTES));
        reportRollout(1, "first", 2);
        reportRollout(0, "", 1);
        // The lock service has lost the first rollout, and issued new sessions.
        reportRollout(1, "second", 3);
        state.restoreSnapshot(encodeParts(state.takeSnapshot()));
        reportRollout(1, "first", 2);

        assertThat(state.getRollouts().listStarts())
                .containsExactly(
                        new RolloutStart(0, "", 0, INITIAL_COUNTER, 0),
                        new RolloutStart(1, "first", INITIAL_COUNTER + 1, INITIAL_COUNTER + 1, 1000),
                        new RolloutStart(1, "second", INITIAL_COUNTER + 2, INITIAL_COUNTER + 2, 1000));
    }

    @Test
    void recordsRolloutOfRecoveredRangeWithoutExactPosition() {
        reportRollout(1, "first", 1);
        state.apply(encodeBatch(1, Long.BYTES));
        long[] copyPositions = new long[LogCluster.WORLD.partitionCount()];
        Arrays.fill(copyPositions, INITIAL_COUNTER + 10);
        var witness = new LockWitness(List.of(), 5, 0, 0, new LockWitness.Rollout(2, "second", "first"), 0);

        applyCommand(
                state,
                new LogCommand.RecoverFromStores(
                        new LogCommand.AcceptRollback(1, 7, INITIAL_COUNTER + 1000, copyPositions),
                        List.of(),
                        witness));
        reportRollout(1, "first", 4);
        reportRollout(2, "second", 6);

        assertThat(state.getRollouts().listStarts())
                .endsWith(new RolloutStart(2, "second", INITIAL_COUNTER + 1, INITIAL_COUNTER + 1001, 0))
                .hasSize(2);
    }

    @Test
    void keepsArrivalTimesOfBatchesButNotOfRecoveredRange() {
        applyCommand(state, new LogCommand.RecordArrival(1000, 7, false));
        applyCommand(state, new LogCommand.RecordArrival(2000, 7, false));
        state.apply(encodeBatch(1, Long.BYTES));
        applyCommand(state, new LogCommand.RecordArrival(3000, 8, true));
        state.apply(encodeBatch(2, Long.BYTES));
        long[] copyPositions = new long[LogCluster.WORLD.partitionCount()];
        Arrays.fill(copyPositions, INITIAL_COUNTER + 10);
        applyCommand(state, new LogCommand.AcceptRollback(1, 7, INITIAL_COUNTER + 1000, copyPositions));
        LogStateMachine restored = createState();
        restored.restoreSnapshot(encodeParts(state.takeSnapshot()));

        assertThat(restored.getArrivals().listTimes(0, INITIAL_COUNTER + 1))
                .containsExactly(new ArrivalTime(INITIAL_COUNTER, 2000, 7, false));
        assertThat(restored.getArrivals().listTimes(INITIAL_COUNTER + 1, INITIAL_COUNTER + 10))
                .containsExactly(
                        new ArrivalTime(INITIAL_COUNTER + 1, 3000, 8, true),
                        ArrivalTime.createUnknown(INITIAL_COUNTER + 2));
    }

    @Test
    void deletesOldestArrivalTime() {
        for (int position = 0; position <= ArrivalTable.MAX_TIME_COUNT; position++) {
            state.getArrivals().addTime(new ArrivalTime(position, 1000, 7, false));
        }

        assertThat(state.getArrivals().listTimes(0, 2)).containsExactly(new ArrivalTime(1, 1000, 7, false));
    }

    @Test
    void marksOldestRemainingRolloutAsInexact() {
        state.apply(encodeBatch(1, Long.BYTES));
        for (int number = 0; number <= RolloutTable.MAX_START_COUNT; number++) {
            reportRollout(number, "version", 1);
        }

        assertThat(state.getRollouts().listStarts())
                .hasSize(RolloutTable.MAX_START_COUNT)
                .startsWith(new RolloutStart(1, "version", 0, INITIAL_COUNTER + 1, 0));
    }

    @Property(seed = "1", tries = 300)
    void malformedBatchBodyGetsAssessment(@ForAll byte[] body) {
        var writer = new ByteWriter();
        writer.writeInt(Submission.FORMAT_TAG);
        Codecs.derive(Submission.Header.class).write(writer, new Submission.Header(SESSION_ID, answers.size(), 1));
        writer.writeRaw(body, 0, body.length);

        state.apply(writer.toByteArray());

        var status = (LeaderMessage.StreamStatus) answers.getLast();
        assertThat(status.refusalReason().isPresent()).isEqualTo(status.acceptedCount() == 0);
        assertThat(state.getPartitions().getRetainedBytes()).isZero();
    }

    private LogStateMachine createState() {
        var newState = new LogStateMachine(LogCluster.WORLD, GuardPolicy.STRICT, new LogStateMachine.Listener() {
            @Override
            public void onSessionAnswered(SessionId sessionId, LeaderMessage answer) {
                answers.add(answer);
            }
        });
        var assignment = new PartitionMap.Assignment(STORES, Optional.empty());
        applyCommand(
                newState,
                new LogCommand.InitializeMap(
                        new PartitionMap(Collections.nCopies(LogCluster.PARTITION_COUNT, assignment))));
        applyCommand(newState, new LogCommand.StartEpoch(64 << 10));
        applyFence(newState);
        return newState;
    }

    private void reportRollout(long number, String version, long lastSessionId) {
        applyCommand(
                state,
                new LogCommand.RecordRollout(new CommitRequest.ReportRollout(number, version, lastSessionId), 1000));
    }

    private void endSessions(List<SessionId> sessionIds) {
        applyCommand(state, new LogCommand.EndSessions(sessionIds));
        while (state.getSessions().isSweepPending()) {
            applyCommand(state, new LogCommand.SweepFences());
        }
    }

    private void reportFlushed(int storeIndex, long position) {
        var entry = new ProgressReport.Entry(0, ProgressReport.Kind.FLUSHED, position);
        applyCommand(
                state,
                new LogCommand.RecordProgress(
                        List.of(new LogCommand.StoreProgress(STORES.get(storeIndex), List.of(entry)))));
    }

    private static void applyFence(LogStateMachine state) {
        applyCommand(
                state,
                new LogCommand.UpdateFences(new CommitRequest.UpdateFences(SESSION_ID, 1, List.of(FENCE), List.of())));
    }

    private static void applyCommand(LogStateMachine state, LogCommand command) {
        state.apply(LogCommand.CODEC.encode(command));
    }

    private static byte[] encodeBatch(long sequenceNumber, int byteCount) {
        var guard = new Batch.Guard(FENCE.resourceId(), FENCE.token(), sequenceNumber - 1, 1);
        return Submission.encode(
                new Submission.Header(SESSION_ID, 1, sequenceNumber),
                LogCluster.createBatch(guard, sequenceNumber, byteCount, 0));
    }

    private static LeaderMessage createAcceptedStatus(long acceptedCount) {
        return new LeaderMessage.StreamStatus(
                SESSION_ID, 1, acceptedCount, INITIAL_COUNTER + acceptedCount, Optional.empty());
    }

    private static List<byte[]> encodeParts(List<Supplier<byte[]>> parts) {
        return parts.stream().map(Supplier::get).toList();
    }
}
