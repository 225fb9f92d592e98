package dev.wildhearth.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.undo.UndoKeys;
import dev.wildhearth.world.undo.UndoOperation;
import dev.wildhearth.world.undo.UndoStep;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndoPauseTest {
    private static final BlockPosition POSITION = new BlockPosition(4, 240, 4);

    private final RecordingWorld world = new RecordingWorld();
    private final Chunk chunk = (Chunk) world.findResource(POSITION.getChunkId());

    @Test
    void pausesAFullResource() {
        for (int index = 0; chunk.getContentBytes() < Resource.MAX_CONTENT_BYTES; index++) {
            chunk.apply(new Mutation.SetCustomData("padding" + index, new byte[1 << 16]));
        }

        assertThat(pauseChunk()).isEqualTo(new UndoOperation(0, 1));

        assertThat(world.isMachineDeferred(POSITION)).isTrue();
    }

    @Test
    void ignoresAndRemovesThePauseOfRelease030() {
        String key = "wildhearth/undo/pause/v1/run";
        chunk.apply(new Mutation.SetBlockData(
                0,
                key,
                ByteBuffer.allocate(16).putLong(1).putLong(1_800_000_000_000L).array()));
        assertThat(world.isMachineDeferred(POSITION)).isFalse();

        assertThat(pauseChunk()).isEqualTo(new UndoOperation(0, 1));

        assertThat(chunk.getBlockData().listKeys(0, UndoKeys.PAUSE_PREFIX))
                .hasSize(1)
                .doesNotContain(key);
    }

    private UndoOperation pauseChunk() {
        return world.runStep(new UndoStep(1, 1, List.of(), List.of(chunk.getId()), List.of()))
                .orElseThrow()
                .operation();
    }
}
