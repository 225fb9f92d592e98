package dev.wildhearth.simulator.player;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.SdkDriver;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.UnreliableTransport;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.worker.context.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Runs independent {@link RandomWalk}s on one simulated cluster. */
final class WalkScenario implements AutoCloseable {
    enum MovementCheck {
        DISABLED,
        ENABLED,
        DEPLOYED_AFTER_LOGIN
    }

    private static final int PLAYER_COUNT = 15;
    private static final int ADMIN_ACTION_ID = 1001;
    private static final int WALK_MILLIS = 60_000;

    final TestCluster cluster;

    private final SplittableRandom random;
    private final MovementCheck movementCheck;
    private final List<RandomWalk> walks = new ArrayList<>();
    private final List<Consumer<Transaction>> adminEdits = new ArrayList<>();
    private final WildhearthClient administrator;
    private boolean isWalking;

    WalkScenario(long seed, MovementCheck movementCheck) {
        this.movementCheck = movementCheck;
        random = new SplittableRandom(seed);
        var simulation = new Simulation(seed);
        cluster = new TestCluster(
                simulation,
                SimulationSettings.DEFAULTS.withWorkerCount(2),
                (context, world) -> new ServerAssembly(context, world) {
                    @Override
                    public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
                        return createWorker(
                                settings,
                                lock,
                                createRules(movementCheck == MovementCheck.ENABLED),
                                _ -> Optional.of(createRules(true)));
                    }
                });
        administrator = cluster.logIn(1).getSdk();
    }

    void runWalks(SdkDriver.Factory sdkFactory) {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            addPlayer(index, sdkFactory);
        }
        if (movementCheck == MovementCheck.DEPLOYED_AFTER_LOGIN) {
            var placement = new PlacementClient(cluster.servers.getAdminContext());
            cluster.runMillis(1000);
            placement.sendRequest(new PlacementProtocol.ActivatePlugins(1, "checked", ""));
            cluster.runMillis(1000);
        }
        isWalking = true;
        cluster.runMillis(WALK_MILLIS);
        isWalking = false;
        waitUntilSettled();
        walks.forEach(walk -> walk.submitEdit(_ -> {}));
        waitUntilSettled();
        walks.forEach(RandomWalk::checkResults);
    }

    boolean isWalking() {
        return isWalking;
    }

    void submitAdminEdit(Consumer<Transaction> body) {
        adminEdits.add(body);
        administrator.submit(PluginAssembly.createAction(ADMIN_ACTION_ID, adminEdits.size() - 1), _ -> {});
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void addPlayer(int index, SdkDriver.Factory sdkFactory) {
        var walk = new RandomWalk(
                index,
                random.split(),
                new WalkTrace(cluster.simulation, index),
                movementCheck != MovementCheck.DISABLED);
        walks.add(walk);
        submitAdminEdit(walk::buildWall);
        submitAdminEdit(walk.createTeleport());
        cluster.waitUntil(() -> administrator.getPendingEditCount() == 0);
        var host = new PlayerTransport(cluster.servers.startClientHost(), false);
        var transport = new UnreliableTransport(host, walk.trace);
        var events = new WalkEvents(this, walk, transport, random.split());
        walk.attachSdk(
                sdkFactory.startClient(host, transport, PlayerTransport.createToken(walk.getPlayerId()), frame -> {
                    walk.checkFrame(frame);
                    if (frame.hasCorrectedPosition()) {
                        events.onCorrection();
                    }
                }));
        cluster.waitUntil(walk::isSettled);
        scheduleStep(walk, events);
    }

    /** The walk stays below the speed limit of 20 blocks per second. */
    private void scheduleStep(RandomWalk walk, WalkEvents events) {
        cluster.simulation.schedule(Duration.ofMillis(random.nextInt(60, 200)), () -> {
            if (isWalking) {
                walk.takeStep();
                events.onStep();
            }
            scheduleStep(walk, events);
        });
    }

    private void waitUntilSettled() {
        cluster.waitUntil(() -> administrator.getPendingEditCount() == 0);
        walks.forEach(walk -> cluster.servers.waitUntil(
                walk::isSettled,
                () -> "a result, teleport or correction is missing: playerIndex=" + walks.indexOf(walk)));
    }

    private void executeEdit(int editIndex, ActionTransaction transaction) {
        walks.get((int) (transaction.getActor().playerId() - PlayerTransport.FIRST_ORDINARY_PLAYER_ID))
                .executeEdit(editIndex, transaction);
    }

    private RuleRegistry createRules(boolean hasMovementCheck) {
        return new RuleRegistry(List.<GamePlugin>of(registry -> {
            registry.addAction(RandomWalk.ACTION_ID, PluginAssembly.createRule((_, _) -> {}, this::executeEdit));
            registry.addAction(
                    ADMIN_ACTION_ID,
                    PluginAssembly.createRule(
                            (_, _) -> {},
                            (index, transaction) -> adminEdits.get(index).accept(transaction)));
            if (hasMovementCheck) {
                registry.enableMovementCheck();
            }
        }));
    }
}
