package dev.wildhearth.worker.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.Terrain;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SpawnSearchTest {
    @Test
    void findsNoPositionInMalformedTerrain() {
        var origin = new BlockPosition(0, 64, 0);
        // 16 sections of one byte, so the framing is valid.
        byte[] encoding = new byte[32];
        Arrays.fill(encoding, (byte) 1);
        Terrain terrain = Terrain.wrap(encoding);
        terrain.validateSectionLengths();
        var chunk = (Chunk) Resource.createInitial(origin.getChunkId());
        chunk.setTerrain(terrain);

        assertThat(SpawnSearch.findFreePosition(chunk, origin)).isNull();
    }
}
