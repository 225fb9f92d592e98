package dev.wildhearth.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewConfirmationTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesAnUnconfirmedSnapshotTheTerrainOfALaterImport(boolean isBlocksOnly) {
        var chunk = (Chunk) Resource.createInitial(CHUNK_ID);
        chunk.setTerrain(createTerrain(1));
        chunk.apply(createDelta(1, new Mutation.SetBlock(0, 2)));
        var snapshot = new ViewProtocol.Snapshot(1, ResourceImage.of(chunk), 10, false, Optional.empty());
        var confirmation = new ViewConfirmation();
        var replacement = new Mutation.ReplaceBlocks(
                ChunkBox.WHOLE_CHUNK, createTerrain(3).getEncoding());
        assertThat(confirmation.tryAddDelta(createDelta(2, replacement), 11)).isTrue();

        ResourceImage image =
                confirmation.applyDeltas(snapshot, isBlocksOnly).orElseThrow().image();

        assertThat(image.readBlockState().blockVersion()).isEqualTo(2);
        assertThat(((Chunk) image.toResource()).getBlock(0)).isEqualTo(3);
    }

    private static ResourceDelta createDelta(long version, Mutation mutation) {
        return new ResourceDelta(
                CHUNK_ID, version, new FencingToken(1), new ResourceDelta.Cause(0, 1, 1, 1), List.of(mutation));
    }

    private static Terrain createTerrain(int blockType) {
        int[] blockTypes = new int[Terrain.SECTION_BLOCK_COUNT];
        Arrays.fill(blockTypes, blockType);
        return Terrain.ofSections(_ -> blockTypes);
    }
}
