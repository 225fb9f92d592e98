package dev.wildhearth.chunkstore;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Valid edits that are mostly small, with the rare ones that change a resource's size class or its form in the cache. */
final class MixedEdits {
    private MixedEdits() {}

    static List<Mutation> createEdit(Resource resource, RandomGenerator random) {
        var mutations = new ArrayList<Mutation>();
        if (random.nextInt(30) == 0 || resource.getContainers().isEmpty()) {
            mutations.add(createRareMutation(resource, random));
        } else {
            for (int count = random.nextInt(4); count > 0; count--) {
                mutations.add(createFrequentMutation(resource, random));
            }
        }
        if (resource instanceof PlayerRecord player && random.nextInt(10) > 0) {
            long sequenceNumber = player.getLastSequenceNumber() + 1;
            Outcome outcome = random.nextInt(20) > 0 ? Outcome.SAVED : new Outcome(Outcome.Status.REJECTED, "reason");
            mutations.add(new Mutation.RecordOutcome(sequenceNumber, outcome));
            if (random.nextInt(20) == 0) {
                mutations.add(new Mutation.RecordReply(sequenceNumber, createValue(random, 20)));
            }
        }
        return mutations;
    }

    private static Mutation createFrequentMutation(Resource resource, RandomGenerator random) {
        int choice = random.nextInt(20);
        if (choice == 0) {
            return new Mutation.SetCustomData("key" + random.nextInt(3), createValue(random, 300));
        }
        if (resource instanceof Chunk && choice < 8) {
            return choice < 3
                    ? new Mutation.RecordMachineStep(3, 1 + 700L * resource.getVersion() + random.nextInt(600))
                    : new Mutation.SetBlock(random.nextInt(RandomEdits.BLOCK_COUNT), random.nextInt(100));
        }
        if (resource instanceof PlayerRecord && choice == 1) {
            return new Mutation.SetPosition(new BlockPosition(random.nextInt(1000), 5, 6));
        }
        int[] slotCounts = resource.listSlotCounts();
        int index = 2 * random.nextInt(slotCounts.length / 2);
        ItemStack stack = switch (random.nextInt(8)) {
            case 0 -> ItemStack.EMPTY;
            case 1 -> new ItemStack(2, 1, 1 + random.nextLong(Long.MAX_VALUE));
            default -> ItemStack.of(1 + random.nextInt(300), 1 + random.nextInt(64));
        };
        return new Mutation.SetSlot(slotCounts[index], random.nextInt(Math.min(slotCounts[index + 1], 200)), stack);
    }

    private static Mutation createRareMutation(Resource resource, RandomGenerator random) {
        int choice = random.nextInt(8);
        if (choice == 0) {
            return new Mutation.SetCustomData(
                    "large", random.nextInt(4) == 0 ? createValue(random, 30_000) : new byte[0]);
        }
        if (resource instanceof Chunk && choice < 3) {
            var machine =
                    new Machine(1, "test", new Machine.Schedule(1 + random.nextInt(3), 0), createValue(random, 20));
            return new Mutation.SetMachine(3, Optional.of(machine).filter(_ -> random.nextInt(4) > 0));
        }
        if (resource instanceof Chunk && choice == 3) {
            return new Mutation.SetBlockUpdate(random.nextInt(3), 100L * random.nextInt(4));
        }
        if (resource instanceof PlayerRecord player && choice < 4) {
            return new Mutation.SetConnection(player.getEpoch() + 1, 7);
        }
        int containerKey = 1 + random.nextInt(3);
        Container container = resource.getContainer(containerKey);
        int slotCount = container == null ? 0 : container.getSpec().slotCount();
        return new Mutation.SetContainer(
                containerKey, Optional.of(new ContainerSpec(slotCount + 1 + random.nextInt(100), 64, 0)));
    }

    private static byte[] createValue(RandomGenerator random, int maxBytes) {
        byte[] value = new byte[random.nextInt(maxBytes)];
        random.nextBytes(value);
        return value;
    }
}
