package dev.wildhearth.simulator;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Prints frames, visibility and half-visible edits for each view policy, in simulated time. */
class ViewLatencyBenchmark {
    @Test
    void comparePolicies() {
        for (int playerCount : List.of(4, 40)) {
            runPolicy(playerCount, 0, 0, 0, 0);
            runPolicy(playerCount, 1, 0, 0, 0);
            runPolicy(playerCount, 1, 1, 0, 0);
            runPolicy(playerCount, 1, 1, 5, 0);
            runPolicy(playerCount, 1, 0, 0, 30);
            runPolicy(playerCount, 1, 1, 0, 30);
        }
    }

    private static void runPolicy(int playerCount, int replyDeltas, int backdate, int extraMillis, int holdMillis) {
        System.setProperty("replyDeltas", "" + replyDeltas);
        System.setProperty("backdate", "" + backdate);
        System.setProperty("extraFlush", "" + extraMillis * 1_000_000L);
        System.setProperty("wholeEditNanos", "" + holdMillis * 1_000_000L);
        try (var cluster = new TestCluster()) {
            long[] counts = new long[4];
            var submitNanos = new HashMap<Integer, Long>();
            var latencies = new ArrayList<Long>();
            var players = new ArrayList<PlayerClient>();
            for (int index = 0; index < playerCount; index++) {
                players.add(cluster.startClient(
                        index + 1,
                        ClientSettings.DEFAULTS.withViewRadiusChunks(1).withInitialGatewayIndex(index % 2),
                        new ClientListener() {
                            @Override
                            public void onFrame(ServerFrame frame, int frameBytes) {
                                counts[0]++;
                                counts[1] += frameBytes;
                                Map<Integer, Integer> parts = new HashMap<>();
                                frame.getChunkDeltasList()
                                        .forEach(delta -> delta.getBlockChangesList()
                                                .forEach(change -> parts.merge((change >> 8) & 255, 1, Integer::sum)));
                                parts.forEach((y, count) -> {
                                    latencies.add(cluster.simulation.getNowNanos() - submitNanos.get(y));
                                    counts[2] += y % 4 == 0 ? 1 : 0;
                                    counts[3] += y % 4 == 0 && count < 4 ? 1 : 0;
                                });
                            }
                        }));
            }
            cluster.runMillis(5000);
            counts[0] = 0;
            counts[1] = 0;
            var random = new java.util.SplittableRandom(1);
            long startNanos = cluster.simulation.getNowNanos();
            for (int index = 0; index < 2000; index++) {
                int y = 210 + index % 44;
                List<Position> corners = Town.listCorners(y);
                submitNanos.put(y, cluster.simulation.getNowNanos());
                players.get(random.nextInt(playerCount))
                        .getSdk()
                        .submit(
                                Actions.triggerExplosion(
                                        y % 4 == 0 ? corners : List.of(corners.get(random.nextInt(4))), 1),
                                _ -> {});
                cluster.simulation.runFor(Duration.ofNanos((long) (random.nextExponential() * 5e8 / playerCount)));
            }
            double playerSeconds = playerCount * (cluster.simulation.getNowNanos() - startNanos) / 1e9;
            latencies.sort(null);
            System.out.printf(
                    "POLICY players=%d replyDeltas=%d backdate=%d extra=%d hold=%d frames=%.2f bytes=%.0f p50=%.1f p99=%.1f halves=%.1f%% wait=%.1f%n",
                    playerCount,
                    replyDeltas,
                    backdate,
                    extraMillis,
                    holdMillis,
                    counts[0] / playerSeconds,
                    counts[1] / playerSeconds,
                    latencies.get(latencies.size() / 2) / 1e6,
                    latencies.get(latencies.size() * 99 / 100) / 1e6,
                    100.0 * (counts[3] / 2.0) / (counts[2] - counts[3] / 2.0),
                    cluster.servers.sumMetric("gateway_held_micros_total")
                            / 1000.0
                            / Math.max(1, cluster.servers.sumMetric("gateway_held_deltas_total")));
        }
    }
}
