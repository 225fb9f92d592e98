package dev.wildhearth.simulator.player;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.UnreliableTransport;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Injects a random subset of the {@link Event} types into one player's walk. */
final class WalkEvents {
    private enum Event {
        EDIT,
        EXPENSIVE_EDIT,
        TELEPORT,
        UPLINK_STALL,
        DOWNLINK_STALL,
        CONNECTION_RESET,
        HALF_OPEN_RESET,
        GATEWAY_CRASH
    }

    private static final int MAX_STALL_MILLIS = 8000;

    private final WalkScenario scenario;
    private final RandomWalk walk;
    private final UnreliableTransport transport;
    private final SplittableRandom random;
    private final List<Event> events;
    private final int periodSteps;
    private final int wallPeriodSteps;
    private int expensiveEditIndex = -1;

    WalkEvents(WalkScenario scenario, RandomWalk walk, UnreliableTransport transport, SplittableRandom random) {
        this.scenario = scenario;
        this.walk = walk;
        this.transport = transport;
        this.random = random;
        // A crash affects the other players too.
        events = Stream.of(Event.values())
                .filter(event -> random.nextDouble() < (event == Event.GATEWAY_CRASH ? 0.05 : 0.55))
                .toList();
        periodSteps = random.nextInt(20, 100);
        wallPeriodSteps = random.nextInt(10, periodSteps);
    }

    void onStep() {
        for (Event event : events) {
            if (random.nextInt(walk.isAtWall() ? wallPeriodSteps : periodSteps) == 0) {
                scheduleEvent(event, 100);
            }
        }
    }

    /** Most corrections and teleports race with an event or a half-open connection. */
    void onCorrection() {
        if (!events.isEmpty() && random.nextBoolean()) {
            scheduleEvent(events.get(random.nextInt(events.size())), 20);
        } else if (random.nextBoolean()) {
            scheduleEvent(Event.HALF_OPEN_RESET, 1);
        }
    }

    private void scheduleEvent(Event event, int maxDelayMillis) {
        scenario.cluster.simulation.schedule(Duration.ofMillis(random.nextInt(maxDelayMillis)), () -> {
            if (scenario.isWalking()) {
                injectEvent(event);
            }
        });
    }

    private void injectEvent(Event event) {
        walk.trace.addEvent("injected", event);
        switch (event) {
            case EDIT -> walk.submitEdit(_ -> {});
            case EXPENSIVE_EDIT -> submitExpensiveEdit();
            case TELEPORT -> scenario.submitAdminEdit(walk.createTeleport());
            case UPLINK_STALL -> transport.uplink.startStall(Duration.ofMillis(random.nextInt(MAX_STALL_MILLIS)));
            case DOWNLINK_STALL -> transport.downlink.startStall(Duration.ofMillis(random.nextInt(MAX_STALL_MILLIS)));
            case CONNECTION_RESET, HALF_OPEN_RESET -> resetConnection(event);
            case GATEWAY_CRASH -> crashGateway();
        }
    }

    /** The gateway's last requests do not reach the workers. */
    private void crashGateway() {
        TestCluster cluster = scenario.cluster;
        ClusterNode gateway = cluster.servers.getNodes(Role.GATEWAY).get(transport.getLastGatewayIndex());
        Fault stall = cluster.links.blockOneWay(List.of(gateway.getId()), cluster.servers.getNodeIds(Role.WORKER));
        cluster.simulation.schedule(Duration.ofMillis(random.nextInt(1000)), () -> {
            gateway.crashProcess();
            stall.reversal().run();
            gateway.ensureRunning();
        });
    }

    /** Half of the resets are followed by another one during or just after the next login. */
    private void resetConnection(Event event) {
        transport.resetConnection(event == Event.HALF_OPEN_RESET);
        if (random.nextBoolean()) {
            scheduleEvent(event, 300);
        }
    }

    /** Its cost exhausts the player's edit rate, so the next edits get {@code RETRY}. */
    private void submitExpensiveEdit() {
        if (expensiveEditIndex < 0 || walk.hasResult(expensiveEditIndex)) {
            var padding = new byte[500 << 10];
            padding[0] = (byte) expensiveEditIndex;
            expensiveEditIndex = walk.submitEdit(transaction ->
                    transaction.getChunkData(new BlockPosition(300, 0, 300)).setValue("padding", padding));
        }
    }
}
