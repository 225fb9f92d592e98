package dev.wildhearth.chunkstore;

import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import java.util.ArrayList;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Edits that give a chunk tens of kilobytes of contents. */
final class LargeChunks {
    private LargeChunks() {}

    /** Returns 400 full chests. */
    static Mutation[] createChests(RandomGenerator random) {
        var mutations = new ArrayList<Mutation>();
        for (int key = 0; key < 400; key++) {
            mutations.add(new Mutation.SetContainer(key, Optional.of(new ContainerSpec(27, 64, 1))));
            for (int slot = 0; slot < 27; slot++) {
                var stack = new ItemStack(random.nextInt(1, 1000), random.nextInt(1, 65), 0);
                mutations.add(new Mutation.SetSlot(key, slot, stack));
            }
        }
        return mutations.toArray(Mutation[]::new);
    }

    /** Returns 50 KB of incompressible custom data. */
    static Mutation[] createCustomData(RandomGenerator random) {
        var value = new byte[50_000];
        random.nextBytes(value);
        return new Mutation[] {new Mutation.SetCustomData("large", value)};
    }
}
