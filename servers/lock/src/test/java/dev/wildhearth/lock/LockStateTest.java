package dev.wildhearth.lock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.cluster.placement.Region;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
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
    void snapshotKeepsRegionsAndReleasedSnapshotHasNone() {
        Session session = openSession();
        var regions = new Regions(List.of(new Region(0, 0), new Region(9, 1)), GatewayPlan.EMPTY);
        applyCommand(state, new LockCommand.ChangeRegions(regions));
        var parts = new ArrayList<>(encodeSnapshot(state));
        var copy = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});
        copy.restoreSnapshot(parts);
        assertThat(copy.placement.getRegions()).isEqualTo(regions);

        Codec<LockState.SnapshotHeader> codec = Codecs.derive(LockState.SnapshotHeader.class);
        parts.set(
                0,
                codec.encode(((LockState.HeaderWithWorldTime) codec.decode(parts.getFirst()))
                        .header()
                        .header()
                        .header()));
        copy.restoreSnapshot(parts);

        assertThat(copy.placement.getRegions()).isEqualTo(Regions.EMPTY);
        assertThat(copy.placement.getUpdatesAfter(0).getFirst().sessions()).contains(List.of(session.placement));
    }

    @Test
    void snapshotKeepsHighestWorldTimeAndReleasedSnapshotHasNone() {
        applyCommand(state, new LockCommand.RecordWorldTime(9));
        applyCommand(state, new LockCommand.RecordWorldTime(8));
        var parts = new ArrayList<>(encodeSnapshot(state));
        var copy = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});
        copy.restoreSnapshot(parts);
        assertThat(copy.getWorldMillis()).isEqualTo(9);

        Codec<LockState.SnapshotHeader> codec = Codecs.derive(LockState.SnapshotHeader.class);
        parts.set(0, codec.encode(((LockState.HeaderWithWorldTime) codec.decode(parts.getFirst())).header()));
        copy.restoreSnapshot(parts);

        assertThat(copy.getWorldMillis()).isZero();
    }

    @Test
    void restoresLostWitnessOnceAcrossSnapshot() {
        applyCommand(state, new LockCommand.StartIncarnation(1));
        var oldSnapshot = encodeSnapshot(state);
        Session lostSession = openSession();
        applyCommand(state, new LockCommand.ActivatePlugins(1, "new", "old"));
        LockWitness witness = state.createWitness();
        state.restoreSnapshot(oldSnapshot);
        applyCommand(state, new LockCommand.StartIncarnation(2));
        assertThat(state.createWitness().conflictsWith(witness)).isTrue();

        applyCommand(state, new LockCommand.RestoreWitness(witness));
        Session session = openSession();
        LongStream.range(3, 30).forEach(id -> applyCommand(state, new LockCommand.StartIncarnation(id)));
        var copy = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});
        copy.restoreSnapshot(encodeSnapshot(state));
        applyCommand(copy, new LockCommand.RestoreWitness(witness));

        assertThat(session.getId().value()).isGreaterThan(lostSession.getId().value());
        assertThat(copy.sessions.findSession(session.getId())).isPresent();
        assertThat(copy.getRollout().version()).isEqualTo("new");
        assertThat(copy.createWitness().includesWitness(witness)).isTrue();
    }

    @Test
    void snapshotKeepsRolloutThatAwaitsSession() {
        Session session = openSession();
        applyCommand(state, new LockCommand.ActivatePlugins(1, "new", "old"));
        applyCommand(state, new LockCommand.ActivatePlugins(1, "concurrent", "old"));
        applyCommand(state, new LockCommand.AcknowledgeRollout(0, session.getId()));
        var copy = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});

        copy.restoreSnapshot(encodeSnapshot(state));

        assertThat(copy.getRollout()).isEqualTo(new PluginRollout(1, "new", "old", List.of(session.getId())));
        applyCommand(copy, new LockCommand.AcknowledgeRollout(1, session.getId()));
        assertThat(copy.getRollout().isComplete()).isTrue();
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
    void splitsUnacknowledgedEventsIntoBoundedSnapshotParts() {
        Session session = openSession();
        int batchCount = 800;
        int requestCount = LeaseProtocol.MAX_BATCH_REQUESTS;
        var random = new SplittableRandom(1);
        for (int index = 0; index < batchCount; index++) {
            applyCommand(
                    state, createRequests(session, 0, random.longs(requestCount).toArray(), new long[requestCount]));
        }

        List<byte[]> parts = encodeSnapshot(state);

        assertThat(parts.stream().map(part -> part.length)).allMatch(partBytes -> partBytes <= 16 << 20);
        state.restoreSnapshot(parts);
        EventOutbox outbox = state.sessions.findSession(session.getId()).orElseThrow().outbox;
        assertThat(outbox.getEventCount()).isEqualTo(batchCount * requestCount);
        for (int number = 0; number < batchCount; number++) {
            assertThat(requireNonNull(outbox.findBatchAfter(number)).resourceIds())
                    .isEqualTo(requireNonNull(session.outbox.findBatchAfter(number))
                            .resourceIds());
        }
    }

    @Test
    void opensNoSessionOnceIdsAreExhausted() {
        state.sessions.restoreImage(new SessionTable.Image(SessionId.MAX_COUNTER - 1, List.of()));
        Session lastSession = openSession();

        applyCommand(state, new LockCommand.OpenSession(new NodeId(Role.WORKER, 1), 1, true, false, 1500, 1));

        assertThat(state.sessions.getSessions()).containsExactly(lastSession);
    }

    @Test
    void findsFirstEventBatchAfterAnyLowerNumber() {
        Session session = openSession();
        applyCommand(state, createRequests(session, 0, new long[] {7}, new long[1]));
        applyCommand(state, createRequests(session, 1, new long[] {8}, new long[1]));

        assertThat(requireNonNull(session.outbox.findBatchAfter(Long.MIN_VALUE)).number())
                .isEqualTo(2);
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
