package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.consensus.decision.DecisionHash;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.WorldSettings;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Replays a fixed log of format version 1. Its bytes and decisions are those of release 0.1.0. If this test fails,
 * replicas that replay an old log from different snapshots disagree: add a new command instead of changing the hashes.
 */
class ReleasedDecisionsTest {
    /** The algorithm of this generator is specified, so it never changes. */
    private final Random random = new Random(1);

    private final LockState state = new LockState(WorldSettings.DEFAULTS, (_, _, _) -> {});

    @Test
    void replaysReleasedLogWithOriginalDecisions() {
        var commandHash = new DecisionHash(0);
        var decisionHash = new DecisionHash(0);

        for (int step = 0; step < 20_000; step++) {
            byte[] command = LockCommand.Proposal.CODEC.encode(new LockCommand.Proposal(step, createRandomCommand()));
            state.apply(command);
            commandHash.add(Arrays.hashCode(command));
            decisionHash.add(state.getLastDecision());
            if (step % 5000 == 0) {
                state.restoreSnapshot(
                        state.takeSnapshot().stream().map(Supplier::get).toList());
            }
        }

        assertThat(List.of(commandHash.getValue(), decisionHash.getValue()))
                .containsExactly(-5478935275159142628L, -1922699059789872184L);
    }

    private LockCommand createRandomCommand() {
        var worker = new NodeId(Role.WORKER, random.nextInt(5));
        Session session = state.sessions.findWorkerSession(worker).orElse(null);
        int choice = random.nextInt(200);
        if (session == null || choice == 0) {
            return new LockCommand.OpenSession(worker, random.nextInt(3), random.nextBoolean(), false, 1500, 1);
        }
        return switch (choice) {
            case 1 -> new LockCommand.CloseSession(worker, random.nextInt(3));
            case 2 -> new LockCommand.ExpireSession(session.getId());
            case 3 -> new LockCommand.DrainSession(session.getId());
            case 4, 5, 6, 7 -> new LockCommand.SweepLeases();
            case 8, 9 ->
                new LockCommand.ChangePlacement(new PlacementChange(
                        List.of(new AreaOverride(new AreaId(random.nextInt(20)), 1, 2, Optional.of(worker), true)),
                        List.of(new AreaId(20 + random.nextInt(20))),
                        List.of(new PlacementChange.Share(session.getId(), 2))));
            default -> createRequests(session);
        };
    }

    private LockCommand createRequests(Session session) {
        long[] resourceIds = new long[] {random.nextInt(300), random.nextInt(300), random.nextInt(30)};
        long[] tokens = Arrays.stream(resourceIds)
                .map(resourceId -> state.leases.findHolder(resourceId) == null || random.nextBoolean()
                        ? LeaseProtocol.ACQUIRE_TOKEN
                        : state.leases.getToken(resourceId))
                .toArray();
        long number = session.appliedRequestBatch + (random.nextInt(20) == 0 ? random.nextInt(3) : 1);
        return new LockCommand.ApplyRequests(
                session.getId(), new LeaseProtocol.RequestBatch(number, 0, resourceIds, tokens));
    }
}
