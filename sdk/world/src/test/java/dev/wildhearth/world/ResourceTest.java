package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Mutation.RecordOutcome;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetConnection;
import dev.wildhearth.world.Mutation.SetContainer;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetMachine;
import dev.wildhearth.world.Mutation.SetSlot;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ResourceTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1234, 6000);
    private static final ItemStack UNIQUE_ITEM = new ItemStack(5, 1, Long.MIN_VALUE);
    private static final Outcome REJECTED = new Outcome(Outcome.Status.REJECTED, "reason");
    private static final ResourceDelta FIRST_DELTA = new ResourceDelta(
            CHUNK_ID,
            1,
            new FencingToken(9),
            new ResourceDelta.Cause(1, 2, 3, 1),
            List.of(
                    new SetBlock(65_535, 65_535),
                    new SetContainer(7, Optional.of(new ContainerSpec(4, 64, 3))),
                    new SetSlot(7, 2, UNIQUE_ITEM),
                    new SetMachine(
                            8, Optional.of(new Machine(100, "label", new Machine.Schedule(8, 3), new byte[] {1}))),
                    new SetCustomData("clé", new byte[] {2})));

    @Test
    void ordersChunksByMortonCodeBeforePlayers() {
        assertThat(List.of(
                        ResourceId.ofChunk(0, 0),
                        ResourceId.ofChunk(1, 0),
                        ResourceId.ofChunk(0, 1),
                        ResourceId.ofChunk(2, 0),
                        CHUNK_ID,
                        ResourceId.ofPlayer(1),
                        ResourceId.ofPlayer(ResourceId.MAX_PLAYER_ID)))
                .isSorted();
        assertThat(AreaId.ofChunk(CHUNK_ID).getFirstChunk()).isEqualTo(ResourceId.ofChunk(1232, 6000));
    }

    @Test
    void restoresChunkFromImage() {
        Resource original = Resource.createInitial(CHUNK_ID);
        original.apply(ResourceDelta.CODEC.decode(ResourceDelta.CODEC.encode(FIRST_DELTA)));

        var restored = (Chunk) ResourceImage.of(original).toResource();

        assertThat(restored.getVersion()).isEqualTo(1);
        assertThat(restored.getBlockVersion()).isEqualTo(1);
        assertThat(restored.getBlock(65_535)).isEqualTo(65_535);
        assertThat(restored.getContainer(7).getSlots()).containsExactly(ItemStack.EMPTY, ItemStack.EMPTY, UNIQUE_ITEM);
        assertThat(restored.getMachine(8).schedule().getNextTick(3)).isEqualTo(11);
        assertThat(restored.getCustomData().get("clé")).containsExactly(2);
        assertThat(restored.getContentBytes()).isEqualTo(original.getContentBytes());
    }

    @Test
    void refusesRepeatedDelta() {
        Resource chunk = Resource.createInitial(CHUNK_ID);
        chunk.apply(FIRST_DELTA);

        assertThatThrownBy(() -> chunk.apply(FIRST_DELTA)).hasMessageContaining("version=1 deltaVersion=1");
    }

    @Test
    void keepsOutcomesInsideWindowOnly() {
        Resource original = Resource.createInitial(ResourceId.ofPlayer(4));
        original.apply(new SetConnection(6, -1));
        for (int sequenceNumber = 1; sequenceNumber <= PlayerRecord.OUTCOME_WINDOW + 1; sequenceNumber++) {
            original.apply(new RecordOutcome(sequenceNumber, sequenceNumber <= 2 ? REJECTED : Outcome.SAVED));
        }

        var restored = (PlayerRecord) ResourceImage.of(original).toResource();

        assertThat(restored.getEpoch()).isEqualTo(6);
        assertThat(restored.findOutcome(1)).isEmpty();
        assertThat(restored.findOutcome(2)).contains(REJECTED);
        assertThat(restored.findOutcome(3)).contains(Outcome.SAVED);
        assertThat(restored.findOutcome(PlayerRecord.OUTCOME_WINDOW + 2)).isEmpty();
    }

    @Property(tries = 5000, seed = "3")
    void decodesOrRefusesCorruptState(@ForAll long seed) {
        var random = new Random(seed);
        Resource chunk = Resource.createInitial(CHUNK_ID);
        chunk.apply(FIRST_DELTA);
        ResourceImage image = ResourceImage.of(chunk);
        byte[] delta = ResourceDelta.CODEC.encode(FIRST_DELTA);
        byte[] target = List.of(image.state(), image.customData(), delta).get(random.nextInt(3));
        target[random.nextInt(target.length)] = (byte) random.nextInt();
        try {
            assertThat(image.toResource().getId()).isEqualTo(CHUNK_ID);
            assertThat(ResourceDelta.CODEC.decode(delta).mutations()).hasSizeLessThan(delta.length);
        } catch (DecodingException e) {
            assertThat(e).hasMessageContaining("=");
        }
    }
}
