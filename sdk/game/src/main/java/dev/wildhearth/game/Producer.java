package dev.wildhearth.game;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.OptionalLong;

/** A machine that creates items in the container at its own position, such as a growing crop. */
final class Producer implements Rule<ItemStack, MachineTransaction> {
    static final ContainerSpec OUTPUT_SPEC = new ContainerSpec(1, Integer.MAX_VALUE, ContainerSpec.NO_OWNER);

    private static final int RULE_ID = 101;
    private static final Codec<ItemStack> CODEC = Codecs.derive(ItemStack.class);

    static void registerRules(GameRegistry registry) {
        registry.addMachine(RULE_ID, new Producer());
    }

    static Machine createMachine(ItemStack createdPerStep, String label, Machine.Schedule schedule) {
        return new Machine(RULE_ID, label, schedule, CODEC.encode(createdPerStep));
    }

    /** Creates {@code items} in {@code output} if they fit. */
    static void produceItems(Transaction transaction, Inventory output, ItemStack items) {
        if (output.tryAddItems(items)) {
            transaction.declareCreated(items);
        }
    }

    @Override
    public ItemStack decodePayload(byte[] payload) {
        return CODEC.decode(payload);
    }

    @Override
    public OptionalLong findOwner(ItemStack createdPerStep) {
        return OptionalLong.of(ContainerSpec.NO_OWNER);
    }

    @Override
    public void apply(ItemStack createdPerStep, MachineTransaction transaction) {
        produceItems(transaction, transaction.getContainer(transaction.getMachinePosition()), createdPerStep);
    }
}
