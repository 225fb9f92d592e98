package dev.wildhearth.worker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadTrackerTest {
    private static final ResourceId USED_CHUNK = createChunkId(0);

    private final Engine engine =
            new Engine(new RuleRegistry(List.of()), new WorldSettings(1, 1, 192, 16, 0, 77), Quotas.DEFAULTS);
    private final ResourceSet resources = engine.prepareEmptyEdit(USED_CHUNK).getResources();
    private final LoadTracker tracker = new LoadTracker();

    @Test
    void linksNoAreaToDistantAnchor() {
        tracker.recordEdit(createChunkId(10), resources, 1, true);

        assertThat(takeLinks()).as("links").isEmpty();
    }

    @Test
    void linksAdjacentAnchorOnlyForAppliedEdit() {
        tracker.recordEdit(createChunkId(1), resources, 0, false);
        assertThat(takeLinks()).isEmpty();

        tracker.recordEdit(createChunkId(1), resources, 1, true);
        assertThat(takeLinks()).hasSize(1);
    }

    @Test
    void linksAllAreasOfEditThatUsesItsAnchor() {
        resources.addChunk(new BlockPosition(10 * AreaId.SIDE_CHUNKS * BlockPosition.CHUNK_SIDE, 0, 0));

        tracker.recordEdit(USED_CHUNK, resources, 2, true);

        assertThat(takeLinks()).hasSize(1);
    }

    private List<LoadReport.AreaLink> takeLinks() {
        return tracker.takeReport(Duration.ofSeconds(1), false).links();
    }

    private static ResourceId createChunkId(int areaX) {
        return ResourceId.ofChunk(areaX * AreaId.SIDE_CHUNKS, 0);
    }
}
