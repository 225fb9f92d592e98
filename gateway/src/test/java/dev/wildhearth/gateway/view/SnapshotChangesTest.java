package dev.wildhearth.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotChangesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 50, 3000, 65_536})
    void listsSameChangesAsChunk(int blockCount) {
        var random = new SplittableRandom(blockCount);
        var chunk = (Chunk) Resource.createInitial(ResourceId.ofChunk(0, 0));
        var changes = new SnapshotChanges(chunk);

        for (int step = 0; step < 500; step++) {
            List<Mutation> mutations = Stream.<Mutation>generate(
                            () -> new Mutation.SetBlock(random.nextInt(blockCount), random.nextInt(65_536)))
                    .limit(random.nextInt(40))
                    .toList();
            mutations.forEach(chunk::apply);
            changes.addMutations(mutations);

            if (random.nextInt(4) == 0) {
                assertThat(changes.listChanges().intStream().sorted().toArray())
                        .isEqualTo(
                                Arrays.stream(chunk.getBlockChanges()).sorted().toArray());
            }
        }
    }
}
