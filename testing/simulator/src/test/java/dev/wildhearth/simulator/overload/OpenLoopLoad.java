package dev.wildhearth.simulator.overload;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Players without {@code admin}, who submit small edits at a given rate, whatever the results. Each edits its own chunk, and no rule rejects an edit. */
final class OpenLoopLoad {
    private static final Duration MAX_GOODPUT_LATENCY = Duration.ofSeconds(1);
    private static final int CHUNK_COUNT = SimulationSettings.WORLD_SIDE_CHUNKS * SimulationSettings.WORLD_SIDE_CHUNKS;

    /** The results so far of the edits that were submitted in one phase. */
    static final class Phase {
        private final Duration duration;
        private final int[] goodputCountsByPlayer;
        private int submittedCount;
        private int failedCount;
        private long maxLatencyNanos;

        private Phase(Duration duration, int playerCount) {
            this.duration = duration;
            goodputCountsByPlayer = new int[playerCount];
        }

        /** Returns the edits per second that were saved within 1 s. */
        double computeGoodput() {
            return Arrays.stream(goodputCountsByPlayer).sum() * 1e3 / duration.toMillis();
        }

        /** Returns the lowest goodput of any player over the mean, or 0 without goodput. */
        double computeLowestShare() {
            var counts = Arrays.stream(goodputCountsByPlayer).summaryStatistics();
            return counts.getMin() == 0 ? 0 : counts.getMin() / counts.getAverage();
        }

        int getFailedCount() {
            return failedCount;
        }

        /** Returns the longest time until any result. */
        Duration getMaxLatency() {
            return Duration.ofNanos(maxLatencyNanos);
        }

        private void recordResult(int playerIndex, EditResult result, long latencyNanos) {
            failedCount += result.isSaved() ? 0 : 1;
            goodputCountsByPlayer[playerIndex] +=
                    result.isSaved() && latencyNanos <= MAX_GOODPUT_LATENCY.toNanos() ? 1 : 0;
            maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
        }

        @Override
        public String toString() {
            return "submittedCount=%d failedCount=%d goodput=%.0f lowestShare=%.2f maxLatency=%s"
                    .formatted(submittedCount, failedCount, computeGoodput(), computeLowestShare(), getMaxLatency());
        }
    }

    private record Player(PlayerClient client, Action edit) {}

    private final TestCluster cluster;
    private final List<Player> players = new ArrayList<>();

    /** Spreads the players evenly over the world. */
    OpenLoopLoad(TestCluster cluster, int playerCount) {
        this(
                cluster,
                playerCount,
                0,
                playerIndex -> TestCluster.createChunkPosition(
                        playerIndex * (CHUNK_COUNT - 1) / playerCount, Town.BUILDING_HEIGHT));
    }

    /**
     * Logs the players in, evenly spread over the gateways, and saves one edit of each.
     *
     * @param sharedPositions every edit changes these too
     */
    OpenLoopLoad(
            TestCluster cluster,
            int playerCount,
            int playerIdOffset,
            IntFunction<Position> selectPosition,
            Position... sharedPositions) {
        this.cluster = cluster;
        for (int playerIndex = 0; playerIndex < playerCount; playerIndex++) {
            Position position = selectPosition.apply(playerIndex);
            ClientSettings settings =
                    ClientSettings.DEFAULTS.withViewRadiusChunks(0).withInitialGatewayIndex(playerIndex % 2);
            var player = new Player(
                    cluster.startClient(
                            PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + playerIdOffset + playerIndex, settings),
                    Actions.triggerExplosion(
                            Stream.concat(Stream.of(position), Stream.of(sharedPositions))
                                    .toList(),
                            1));
            player.client().getSdk().moveTo(position);
            cluster.saveEdit(player.client(), player.edit());
            players.add(player);
        }
    }

    /** Runs the simulation for {@code duration} with Poisson arrivals. Results that arrive later still count for the phase. */
    Phase runPhase(double editsPerSecond, Duration duration) {
        Phase phase = startPhase(editsPerSecond, duration);
        cluster.simulation.runFor(duration);
        return phase;
    }

    /** Like {@link #runPhase}, but the caller runs the simulation. */
    Phase startPhase(double editsPerSecond, Duration duration) {
        var phase = new Phase(duration, players.size());
        scheduleArrival(phase, editsPerSecond, cluster.simulation.getNowNanos() + duration.toNanos());
        return phase;
    }

    /** Adds {@code delay} to each player's round trip. */
    void setLinkDelay(Duration delay) {
        players.forEach(player ->
                cluster.simulation.getNetwork().setIngressDelay(player.client().getHostId(), delay));
    }

    void waitUntilResolved() {
        cluster.servers.waitUntil(
                () -> players.stream()
                        .allMatch(player -> player.client().getSdk().getPendingEditCount() == 0),
                () -> "edits have no outcome");
    }

    private void scheduleArrival(Phase phase, double editsPerSecond, long endNanos) {
        long delayNanos = (long) (1e9 * cluster.simulation.getRandom().nextExponential() / editsPerSecond);
        if (cluster.simulation.getNowNanos() + delayNanos < endNanos) {
            cluster.simulation.schedule(Duration.ofNanos(delayNanos), () -> {
                submitEdit(phase, cluster.simulation.getRandom().nextInt(players.size()));
                scheduleArrival(phase, editsPerSecond, endNanos);
            });
        }
    }

    private void submitEdit(Phase phase, int playerIndex) {
        Player player = players.get(playerIndex);
        long startNanos = cluster.simulation.getNowNanos();
        phase.submittedCount++;
        player.client()
                .getSdk()
                .submit(
                        player.edit(),
                        result ->
                                phase.recordResult(playerIndex, result, cluster.simulation.getNowNanos() - startNanos));
    }
}
