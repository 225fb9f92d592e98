package dev.wildhearth.system.faults;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Load reports of the size and shape of those of {@code tenfold.yaml}, without its town. Any thread may use it. */
final class TenfoldReports {
    static final Duration PERIOD = Duration.ofMillis(500);
    static final int SIDE_CHUNKS = 6325;

    private static final int PLAYER_COUNT = 120_000;
    private static final int HOME_COUNT = 25_000;
    private static final int HOME_SIDE_CHUNKS = 4;
    private static final int FARMLAND_SIDE_CHUNKS = 1420;

    // Counts in one period.
    private static final int EDITS_PER_HOME = 6;
    private static final int FARMLAND_STEP_COUNT = 16_700;
    private static final int EXPLORER_EDIT_COUNT = 12_000;

    /** The first chunk of each home, in the order of slots, so that a node's homes are contiguous. */
    private final List<ResourceId> homes;

    TenfoldReports() {
        var random = new SplittableRandom(1);
        homes = Stream.generate(() -> drawChunk(random, SIDE_CHUNKS - 2 * HOME_SIDE_CHUNKS))
                .limit(HOME_COUNT)
                .sorted(Comparator.comparingInt(TenfoldReports::computeSlot))
                .toList();
    }

    LoadReport createWorkerReport(int workerIndex, int workerCount, RandomGenerator random) {
        var editCounts = new HashMap<AreaId, Integer>();
        var links = new ArrayList<LoadReport.AreaLink>();
        for (ResourceId home : selectHomes(workerIndex, workerCount)) {
            AreaId firstArea = AreaId.ofChunk(home);
            AreaId lastArea = AreaId.ofChunk(ResourceId.ofChunk(
                    home.getChunkX() + HOME_SIDE_CHUNKS - 1, home.getChunkZ() + HOME_SIDE_CHUNKS - 1));
            editCounts.merge(firstArea, EDITS_PER_HOME / 2, Integer::sum);
            editCounts.merge(lastArea, EDITS_PER_HOME / 2, Integer::sum);
            if (!firstArea.equals(lastArea)) {
                links.add(new LoadReport.AreaLink(firstArea, lastArea, 2));
            }
        }
        for (int index = 0; index < FARMLAND_STEP_COUNT / workerCount; index++) {
            editCounts.merge(AreaId.ofChunk(drawChunk(random, FARMLAND_SIDE_CHUNKS)), 1, Integer::sum);
        }
        for (int index = 0; index < EXPLORER_EDIT_COUNT / workerCount; index++) {
            editCounts.merge(AreaId.ofChunk(drawChunk(random, SIDE_CHUNKS)), 1, Integer::sum);
        }
        return new LoadReport(
                (int) PERIOD.toMillis(),
                editCounts.values().stream().mapToInt(count -> count).sum(),
                0,
                false,
                editCounts.entrySet().stream()
                        .map(entry -> new LoadReport.AreaLoad(entry.getKey(), entry.getValue()))
                        .toList(),
                links);
    }

    PlacementProtocol.GatewayReport createGatewayReport(int gatewayIndex, int gatewayCount, RandomGenerator random) {
        List<ResourceId> ownHomes = selectHomes(gatewayIndex, gatewayCount);
        int[] slots = random.ints(PLAYER_COUNT / gatewayCount, 0, ownHomes.size())
                .map(index -> computeSlot(ownHomes.get(index)))
                .toArray();
        return PlacementProtocol.GatewayReport.create(PlacementProtocol.Congestion.NONE, false, 0, slots);
    }

    private List<ResourceId> selectHomes(int nodeIndex, int nodeCount) {
        return homes.subList(nodeIndex * HOME_COUNT / nodeCount, (nodeIndex + 1) * HOME_COUNT / nodeCount);
    }

    private static int computeSlot(ResourceId chunkId) {
        return AreaCurve.computeSlot(AreaId.ofChunk(chunkId));
    }

    /** Draws from a square in the center of the world. */
    private static ResourceId drawChunk(RandomGenerator random, int sideChunks) {
        int start = (SIDE_CHUNKS - sideChunks) / 2;
        return ResourceId.ofChunk(start + random.nextInt(sideChunks), start + random.nextInt(sideChunks));
    }
}
