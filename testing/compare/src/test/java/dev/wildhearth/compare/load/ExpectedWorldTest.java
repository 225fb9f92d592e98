package dev.wildhearth.compare.load;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.compare.load.ExpectedWorld.StoredChunk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExpectedWorldTest {
    private final ExpectedWorld world = new ExpectedWorld(2);

    @BeforeEach
    void recordEdits() {
        world.recordEdit(new ChunkEdit(new int[] {1, 0}, new byte[ChunkEdit.DATA_BYTES]));
        world.recordEdit(new ChunkEdit(new int[] {0}, new byte[ChunkEdit.DATA_BYTES]));
    }

    @Test
    void acceptsCorrectReplicaInAnyOrder() {
        assertThatCode(() -> verifyChunks(createChunk(1, 1, -1), createChunk(0, 2, 1)))
                .doesNotThrowAnyException();
    }

    @Test
    void detectsLostEdit() {
        assertWrongChunk(createChunk(0, 1, 1), createChunk(1, 1, -1));
    }

    @Test
    void detectsRepeatedEdit() {
        assertWrongChunk(createChunk(0, 3, 2), createChunk(1, 2, -2));
    }

    @Test
    void detectsDuplicatedItem() {
        assertWrongChunk(createChunk(0, 2, 1), createChunk(1, 1, 0));
    }

    @Test
    void detectsMissingChunk() {
        assertWrongChunk(createChunk(0, 2, 1));
        assertWrongChunk(createChunk(0, 2, 1), createChunk(0, 2, 1));
    }

    private void assertWrongChunk(StoredChunk... chunks) {
        assertThatThrownBy(() -> verifyChunks(chunks)).hasMessageStartingWith("wrong chunk");
    }

    private void verifyChunks(StoredChunk... chunks) {
        world.verifyReplica("replica", List.of(chunks));
    }

    private static StoredChunk createChunk(int chunkIndex, long editCount, int itemDelta) {
        return new StoredChunk(
                chunkIndex,
                ChunkEdit.INITIAL_VERSION + editCount,
                ChunkEdit.INITIAL_ITEM_COUNT + itemDelta,
                ChunkEdit.DATA_BYTES);
    }
}
