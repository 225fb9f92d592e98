package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LockStateTest {
    private final LockState state = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});

    @Test
    void restoredStateAppliesCommandsLikeOriginal() {
        var random = new SplittableRandom(1);
        var copy = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});
        for (int step = 0; step < 5000; step++) {
            LockCommand command = createRandomCommand(random);
            applyCommand(state, command);
            applyCommand(copy, command);
            if (step % 100 == 0) {
                assertThat(encodeSnapshot(copy)).containsExactlyElementsOf(encodeSnapshot(state));
                copy.restoreSnapshot(encodeSnapshot(state));
            }
        }
    }

    @Test
    void snapshotKeepsEventsThatWereAcknowledgedLater() {
        Session session = openSession();
        applyCommand(state, createRequests(session, 0, new long[] {7}, new long[1]));
        List<Supplier<byte[]>> snapshot = state.takeSnapshot();
        applyCommand(state, createRequests(session, 1, new long[] {7}, new long[] {1}));
        assertThat(session.outbox.getEventCount()).isZero();

        state.restoreSnapshot(snapshot.stream().map(Supplier::get).toList());

        Session holder = requireNonNull(state.leases.findHolder(7));
        assertThat(requireNonNull(holder.outbox.findBatchAfter(0)).resourceIds())
                .containsExactly(7);
    }

    @Test
    void ignoresResentBatch() {
        Session session = openSession();
        LockCommand acquisition = createRequests(session, 0, new long[] {7}, new long[1]);
        applyCommand(state, acquisition);
        applyCommand(state, createRequests(session, 1, new long[] {7}, new long[] {1}));

        applyCommand(state, acquisition);

        assertThat(state.leases.findHolder(7)).isNull();
    }

    @Test
    void sweepsOnlyRowsOfEndedSessions() {
        Session endedSession = openSession();
        applyCommand(
                state, createRequests(endedSession, 0, LongStream.range(0, 2000).toArray(), new long[2000]));
        applyCommand(state, new LockCommand.ExpireSession(endedSession.getId()));
        Session session = openSession();
        applyCommand(state, createRequests(session, 0, new long[] {7}, new long[1]));
        assertThat(state.leases.hasEndedRows()).isTrue();

        for (int sweepCount = 0; sweepCount < 1000 && state.leases.hasEndedRows(); sweepCount++) {
            applyCommand(state, new LockCommand.SweepLeases());
        }

        assertThat(state.leases.getTables().getFirst().getRowCount()).isEqualTo(1);
        assertThat(state.leases.findHolder(7)).isSameAs(session);
    }

    private LockCommand createRandomCommand(RandomGenerator random) {
        var worker = new NodeId(Role.WORKER, random.nextInt(5));
        Optional<Session> session = state.sessions.findWorkerSession(worker);
        if (session.isEmpty() || random.nextInt(40) == 0) {
            return new LockCommand.OpenSession(worker, random.nextLong(), true, false, 1500, 1);
        }
        long resourceId = random.nextInt(20);
        long token = session.get().equals(state.leases.findHolder(resourceId))
                ? state.leases.getToken(resourceId)
                : LeaseProtocol.ACQUIRE_TOKEN;
        return createRequests(session.get(), random.nextInt(3), new long[] {resourceId}, new long[] {token});
    }

    private Session openSession() {
        var worker = new NodeId(Role.WORKER, 0);
        applyCommand(state, new LockCommand.OpenSession(worker, 1, true, false, 1500, 1));
        return state.sessions.findWorkerSession(worker).orElseThrow();
    }

    private static LockCommand createRequests(
            Session session, long receivedEventBatch, long[] resourceIds, long[] tokens) {
        return new LockCommand.ApplyRequests(
                session.getId(),
                new LeaseProtocol.RequestBatch(
                        session.appliedRequestBatch + 1, receivedEventBatch, resourceIds, tokens));
    }

    private static void applyCommand(LockState target, LockCommand command) {
        target.apply(LockCommand.Proposal.CODEC.encode(new LockCommand.Proposal(0, command)));
    }

    private static List<byte[]> encodeSnapshot(LockState source) {
        return source.takeSnapshot().stream().map(Supplier::get).toList();
    }
}
