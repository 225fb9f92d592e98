package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.Batch;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.Submission;
import dev.wildhearth.consensus.decision.DecisionHash;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Replays a fixed log of format version 1. Its bytes and decisions are those of release 0.1.0. If this test fails,
 * replicas that replay an old log from different snapshots disagree: add a new command instead of changing the hashes.
 */
class ReleasedDecisionsTest {
    private static final long INITIAL_COUNTER = LogCluster.WORLD.getInitialCounter();
    private static final int RESOURCE_COUNT = 3000;

    /** The algorithm of this generator is specified, so it never changes. */
    private final Random random = new Random(1);

    private final DecisionHash commandHash = new DecisionHash(0);
    private final DecisionHash decisionHash = new DecisionHash(0);
    private final Set<String> refusals = new TreeSet<>();
    private final long[] tokens = new long[RESOURCE_COUNT];
    private final long[] versions = new long[RESOURCE_COUNT];
    private long lastToken = INITIAL_COUNTER;
    private long sessionCounter = 1;
    private long streamNumber = 1;
    private long acceptedCount;

    private final LogStateMachine state =
            new LogStateMachine(LogCluster.WORLD, GuardPolicy.STRICT, new LogStateMachine.Listener() {
                @Override
                public void onSessionAnswered(SessionId sessionId, LeaderMessage answer) {
                    if (answer instanceof LeaderMessage.StreamStatus status) {
                        acceptedCount = status.acceptedCount();
                        status.refusalReason().ifPresent(ReleasedDecisionsTest.this::recordRefusal);
                    }
                }
            });

    @Test
    void replaysReleasedLogWithOriginalDecisions() {
        var assignment = new PartitionMap.Assignment(List.of(getStore(0), getStore(1), getStore(2)), Optional.empty());
        applyCommand(new LogCommand.InitializeMap(
                new PartitionMap(Collections.nCopies(LogCluster.PARTITION_COUNT, assignment))));
        applyCommand(new LogCommand.StartEpoch(1 << 20));

        for (int step = 0; step < 40_000; step++) {
            applyRandomCommand();
            if (step % 5000 == 0) {
                state.restoreSnapshot(
                        state.takeSnapshot().stream().map(Supplier::get).toList());
            }
        }

        assertThat(refusals)
                .containsExactly("NO_FENCE_ENTRY", "SESSION_ENDED", "TOKEN_MISMATCH", "VERSION_MISMATCH", "retention");
        assertThat(List.of(commandHash.getValue(), decisionHash.getValue()))
                .containsExactly(6935191463185519115L, 6617763930914317231L);
    }

    private void applyRandomCommand() {
        int choice = random.nextInt(1000);
        int resource = random.nextInt(RESOURCE_COUNT);
        if (choice < 600) {
            submitBatch(resource);
        } else if (choice < 900) {
            updateFences(resource);
        } else if (choice < 915) {
            recordProgress();
        } else if (choice < 950) {
            applyMoveStep();
        } else if (choice < 985) {
            applyCommand(new LogCommand.SweepFences());
        } else if (choice < 990) {
            applyCommand(new LogCommand.AppendMarker(choice));
        } else if (choice < 992) {
            endSessions();
        } else {
            // A late command of any session, which may have ended so long ago that its tombstone is gone.
            var session = SessionId.of(1, 1 + random.nextInt((int) sessionCounter));
            var fence = new CommitRequest.Fence(getResourceId(resource), new FencingToken(++lastToken));
            applyCommand(
                    new LogCommand.UpdateFences(new CommitRequest.UpdateFences(session, 1, List.of(fence), List.of())));
        }
    }

    private void submitBatch(int resource) {
        long version = random.nextInt(20) == 0 ? 0 : versions[resource];
        var guard = new Batch.Guard(getResourceId(resource), new FencingToken(tokens[resource]), version, 1);
        long previousPosition = state.getPartitions().getPosition();
        long sequenceNumber = acceptedCount + (random.nextInt(20) == 0 ? random.nextInt(3) : 1);
        int partition = random.nextInt(1 + random.nextInt(LogCluster.PARTITION_COUNT));
        applyBytes(Submission.encode(
                new Submission.Header(SessionId.of(1, sessionCounter), streamNumber, sequenceNumber),
                LogCluster.createBatch(guard, 0, Long.BYTES + random.nextInt(9000), partition)));
        if (state.getPartitions().getPosition() > previousPosition) {
            versions[resource] = version + 1;
        }
    }

    private void updateFences(int firstResource) {
        List<CommitRequest.Fence> fences = IntStream.range(firstResource, Math.min(RESOURCE_COUNT, firstResource + 40))
                .mapToObj(resource -> {
                    tokens[resource] = random.nextInt(10) == 0 ? tokens[resource] : ++lastToken;
                    return new CommitRequest.Fence(getResourceId(resource), new FencingToken(tokens[resource]));
                })
                .toList();
        List<CommitRequest.Fence> retiredFences = fences.subList(0, Math.min(fences.size(), random.nextInt(8)));
        applyCommand(new LogCommand.UpdateFences(
                new CommitRequest.UpdateFences(SessionId.of(1, sessionCounter), 1, fences, retiredFences)));
    }

    private void recordProgress() {
        long position = state.getPartitions().getPosition();
        List<LogCommand.StoreProgress> stores = IntStream.range(0, 4)
                .filter(_ -> random.nextBoolean())
                .mapToObj(store -> new LogCommand.StoreProgress(
                        getStore(store),
                        IntStream.range(0, LogCluster.PARTITION_COUNT)
                                .filter(_ -> random.nextInt(8) > 0)
                                .mapToObj(partition -> createEntry(partition, position))
                                .toList()))
                .toList();
        applyCommand(new LogCommand.RecordProgress(stores));
    }

    private ProgressReport.Entry createEntry(int partition, long position) {
        return switch (random.nextInt(12)) {
            case 0 -> new ProgressReport.Entry(partition, ProgressReport.Kind.COPY_STARTED, 0);
            case 1 -> new ProgressReport.Entry(partition, ProgressReport.Kind.COPYING, 0);
            default ->
                new ProgressReport.Entry(partition, ProgressReport.Kind.FLUSHED, position + 2 - random.nextInt(60));
        };
    }

    private void applyMoveStep() {
        int partition = random.nextInt(LogCluster.PARTITION_COUNT);
        var move = new PartitionMap.Move(getStore(random.nextInt(4)), Optional.of(getStore(random.nextInt(4))));
        applyCommand(
                switch (random.nextInt(4)) {
                    case 0 -> new LogCommand.StartMove(partition, move);
                    case 1 -> new LogCommand.CancelMove(partition, move);
                    default -> new LogCommand.FinishMove(partition, move);
                });
    }

    /** Ends the current session and many unused ones, and then submits a batch on it. */
    private void endSessions() {
        applyCommand(new LogCommand.EndSessions(IntStream.range(0, 200)
                .mapToObj(index -> SessionId.of(1, sessionCounter + index))
                .toList()));
        submitBatch(0);
        sessionCounter += 200;
        acceptedCount = 0;
    }

    private void recordRefusal(String reason) {
        refusals.add(reason.replaceFirst("guard failed: decision=", "").replaceFirst(" .*", ""));
        streamNumber++;
        acceptedCount = 0;
    }

    private void applyCommand(LogCommand command) {
        applyBytes(LogCommand.CODEC.encode(command));
    }

    private void applyBytes(byte[] command) {
        state.apply(command);
        commandHash.add(Arrays.hashCode(command));
        decisionHash.add(state.getLastDecision());
    }

    private static ResourceId getResourceId(int resource) {
        return ResourceId.ofChunk(resource % 64, resource / 64);
    }

    private static NodeId getStore(int index) {
        return new NodeId(Role.CHUNKSTORE, index);
    }
}
