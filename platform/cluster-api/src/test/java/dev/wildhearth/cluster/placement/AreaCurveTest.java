package dev.wildhearth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import org.junit.jupiter.api.Test;

class AreaCurveTest {
    @Test
    void numbersAreasConsecutivelyAlongSharedEdges() {
        var chunksBySlot = new ResourceId[64 * 64];
        for (int mortonCode = 0; mortonCode < chunksBySlot.length; mortonCode++) {
            var area = new AreaId(mortonCode);
            chunksBySlot[AreaCurve.computeSlot(area)] = area.getFirstChunk();
        }

        for (int slot = 1; slot < chunksBySlot.length; slot++) {
            ResourceId chunk = chunksBySlot[slot];
            ResourceId previous = chunksBySlot[slot - 1];
            assertThat(Math.abs(chunk.getChunkX() - previous.getChunkX())
                            + Math.abs(chunk.getChunkZ() - previous.getChunkZ()))
                    .isEqualTo(AreaId.SIDE_CHUNKS);
        }
    }

    @Test
    void hasSlotForLastAreaOfLargestWorld() {
        int last = ResourceId.MAX_SIDE_CHUNKS - 1;

        assertThat(AreaCurve.computeSlot(AreaId.ofChunk(ResourceId.ofChunk(last, last))))
                .isBetween(0, AreaCurve.SLOT_COUNT - 1);
    }
}
