package dev.wildhearth.worker;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.PlayerPositions;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.operations.PrometheusMetrics;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.context.RuleInputs;
import dev.wildhearth.worker.context.SuspendedOwners;
import dev.wildhearth.worker.context.UndoOperationWatch;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.worker.machine.BlockUpdateScheduler;
import dev.wildhearth.worker.machine.TickClock;
import dev.wildhearth.worker.player.GatewayConnection;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/**
 * One block edit on a leased chunk, from the decoded request to the reply: the rule, its batch and its probe, without
 * transport. It is the lower bound on a worker's cost, because the CPU caches stay warm.
 */
public class EditBenchmark extends Microbenchmark {
    private static final int PLAYER_COUNT = 192;

    @Param({"1", "3", "64"})
    public int editsPerMessage;

    private final ManualLoop loop = new ManualLoop();
    private final GatewayConnection gateway = new GatewayConnection(loop, new DeadlineClock(loop), new ReplyChecker());
    private final List<Player> players = new ArrayList<>();
    private final WorkerSession session = createSession();
    private long sequenceNumber;
    private long savedCount;

    /** The even edits of a player place a block, and the odd ones break it. */
    private record Player(Actor actor, Action placement, Action removal) {}

    @Setup
    public void stockPlayers() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            Position block = Actions.createPosition(index * BlockPosition.CHUNK_SIDE, 250, 0);
            var position = new BlockPosition(block.getX(), block.getY(), block.getZ());
            players.add(new Player(
                    new Actor(index + 1, position, List.of(Actor.ADMIN_PERMISSION)),
                    Actions.placeBlock(block, NaturalBlocks.STONE),
                    Actions.breakBlock(block)));
        }
        Action grant = Actions.grantItems(List.of(Actions.createItems(NaturalBlocks.STONE, 1)), 0, 0);
        sequenceNumber++;
        runRequests(players.stream().map(player -> createRequest(player, grant)).toList());
    }

    @Benchmark
    @OperationsPerInvocation(PLAYER_COUNT)
    public void editBlocks() {
        sequenceNumber++;
        var requests = new ArrayList<PlayerRequest>(editsPerMessage);
        for (Player player : players) {
            requests.add(createRequest(player, sequenceNumber % 2 == 0 ? player.placement() : player.removal()));
            if (requests.size() == editsPerMessage) {
                runRequests(requests);
                requests.clear();
            }
        }
        if (savedCount != sequenceNumber * PLAYER_COUNT) {
            throw new IllegalStateException(
                    "edits were not saved: sequenceNumber=%d savedCount=%d".formatted(sequenceNumber, savedCount));
        }
    }

    private WorkerSession createSession() {
        var cluster = new LocalCluster(loop, () -> session);
        WorkerSettings settings = WorkerSettings.DEFAULTS;
        var engine = new Engine(
                new RuleRegistry(List.of(new WildhearthPlugin())),
                WorldSettings.DEFAULTS,
                settings.limits().quotas());
        var metrics = new WorkerMetrics(new PrometheusMetrics());
        var worker = new WorkerContext(
                LocalCluster.WORKER_ID,
                loop,
                settings,
                settings.editDeadline(),
                WorldSettings.DEFAULTS,
                engine,
                cluster,
                cluster,
                cluster,
                cluster,
                (source, commitPosition, messages) -> {},
                new RuleInputs(() -> VersionGate.BASE_VERSION, PlayerPositions.createEmpty()),
                new SuspendedOwners(loop, cluster.getWorldClock(), cluster),
                new UndoOperationWatch(loop, cluster, new PrometheusMetrics()),
                new EditFailures(loop, new PrometheusMetrics(), () -> {
                    throw new IllegalStateException("an edit has failed");
                }),
                metrics);
        return new WorkerSession(
                worker,
                new BlockUpdateScheduler(worker, new TickClock(loop, cluster.getWorldClock())),
                (_, _, _) -> {},
                new RolloutFollower(worker, _ -> Optional.empty()),
                new SessionId(1));
    }

    private PlayerRequest createRequest(Player player, Action action) {
        Actor actor = player.actor();
        return new PlayerRequest.Edit(
                1,
                actor,
                0,
                0,
                sequenceNumber,
                action.actionId(),
                action.payload().toByteArray(),
                Preconditions.NONE,
                actor.position().getChunkId(),
                false,
                false,
                true,
                PlayerRequest.Pace.ORDINARY,
                0);
    }

    private void runRequests(List<PlayerRequest> requests) {
        session.players.admitRequests(requests, gateway);
        loop.runTasks();
    }

    private final class ReplyChecker implements Connection<EditProtocol.Replies> {
        @Override
        public void send(EditProtocol.Replies message) {
            for (PlayerReply reply : message.replies()) {
                if (reply instanceof PlayerReply.Completed completed
                        && completed.outcome().equals(Outcome.SAVED)) {
                    savedCount++;
                }
            }
        }

        @Override
        public NodeId getPeer() {
            return LocalCluster.WORKER_ID;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {}
    }
}
