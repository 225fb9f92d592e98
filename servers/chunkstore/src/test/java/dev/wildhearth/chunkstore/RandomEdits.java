package dev.wildhearth.chunkstore;

import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Edits of every kind of stored data, on a small set of resources. */
final class RandomEdits {
    /** Edits set only the blocks below this index. */
    static final int BLOCK_COUNT = 64;

    private RandomEdits() {}

    static ResourceId selectResource(RandomGenerator random) {
        return random.nextInt(4) == 0
                ? ResourceId.ofPlayer(1 + random.nextInt(10))
                : ResourceId.ofChunk(7 * random.nextInt(8), 7 * random.nextInt(4));
    }

    static void commitEdit(ModelLog log, RandomGenerator random) {
        ResourceId id = selectResource(random);
        byte[] value = new byte[random.nextInt(100)];
        random.nextBytes(value);
        var machine = new Machine(1, "test", new Machine.Schedule(1 + random.nextInt(3), 0), value);
        switch (random.nextInt(id.isChunk() ? 5 : 2)) {
            case 0 -> log.commitEdit(id, new Mutation.SetCustomData("key" + random.nextInt(2), value));
            case 1 ->
                log.commitEdit(
                        id,
                        new Mutation.SetContainer(5, Optional.of(new ContainerSpec(9, 64, 0))),
                        new Mutation.SetSlot(5, random.nextInt(9), ItemStack.of(1, 1 + random.nextInt(64))));
            case 2 ->
                log.commitEdit(
                        id, new Mutation.SetMachine(3, Optional.of(machine).filter(_ -> random.nextBoolean())));
            default ->
                log.commitEdit(
                        id,
                        Stream.generate(() -> new Mutation.SetBlock(random.nextInt(BLOCK_COUNT), random.nextInt(100)))
                                .limit(4)
                                .toArray(Mutation[]::new));
        }
    }
}
