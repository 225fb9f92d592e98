package dev.wildhearth.bench.cluster;

import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Stores a scenario's terrain on the chunk stores. */
public record WorldGeneration(GenerationPlan plan, boolean isStoredAsEdited) {
    /** A smaller world takes only seconds. */
    private static final int MIN_REPORTED_SIDE_CHUNKS = 256;

    public static WorldGeneration ofScenario(Scenario scenario, WorldLayout layout) {
        int side = scenario.world().sideChunks();
        var regions = new ArrayList<>(List.of(new GenerationPlan.Region(
                new ChunkRectangle(0, 0, side, side), scenario.world().chunkSizes())));
        for (Scenario.Region region : scenario.regions().values()) {
            if (region.chunkSizes().isPresent()) {
                for (RegionInstance instance : layout.getInstances(region.name())) {
                    Rectangle bounds = instance.bounds();
                    regions.add(new GenerationPlan.Region(
                            new ChunkRectangle(bounds.minX(), bounds.minZ(), bounds.width(), bounds.depth()),
                            region.chunkSizes().get()));
                }
            }
        }
        return new WorldGeneration(new GenerationPlan(regions), scenario.world().isStoredAsEdited());
    }

    public void generateWorld(Cluster cluster, RunLog log) {
        WorldSettings world = cluster.getWorldSettings();
        log.printProgress("Generating %d x %d chunks".formatted(world.sideChunks(), world.sideChunks()));
        var reportedTenths = new AtomicInteger();
        Consumer<GenerationProgress> reportProgress = progress -> {
            int tenths = 10 * progress.completedCopyCount() / Math.max(1, progress.copyCount());
            if (tenths > reportedTenths.getAndAccumulate(tenths, Math::max)
                    && world.sideChunks() >= MIN_REPORTED_SIDE_CHUNKS) {
                log.printProgress("Generated %d%%: stored_mib=%d".formatted(10 * tenths, progress.byteCount() >> 20));
            }
        };
        AdminSession session = AdminSession.open(cluster);
        if (isStoredAsEdited) {
            session.generateWorld(GenerationPlan.EMPTY, _ -> {});
            session.loadWorld(plan, reportProgress);
        } else {
            session.generateWorld(plan, reportProgress);
        }
    }
}
