package dev.wildhearth.engine;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;

/** A rule's access to an entity's container, in whichever chunk the entity is at each call. */
record EntityContainerAccess(EntityAccess entity) implements Inventory {
    /** Each crossing rewrites all slots. */
    static void requireValidSpec(ContainerSpec spec) {
        if (spec.slotCount() > Entity.MAX_SLOT_COUNT) {
            throw new RejectionException("an entity's container is too large: slotCount=%d maxSlotCount=%d"
                    .formatted(spec.slotCount(), Entity.MAX_SLOT_COUNT));
        }
    }

    @Override
    public void setSpec(ContainerSpec spec) {
        requireValidSpec(spec);
        getContainer().setSpec(spec);
    }

    @Override
    public ContainerSpec getSpec() {
        return getContainer().getSpec();
    }

    @Override
    public int getStackLimit(int itemType) {
        return getContainer().getStackLimit(itemType);
    }

    @Override
    public ItemStack getSlot(int slotIndex) {
        return getContainer().getSlot(slotIndex);
    }

    @Override
    public int getUsedSlotCount() {
        return getContainer().getUsedSlotCount();
    }

    @Override
    public void setSlot(int slotIndex, ItemStack stack) {
        getContainer().setSlot(slotIndex, stack);
    }

    @Override
    public long countItems(ItemStack stack) {
        return getContainer().countItems(stack);
    }

    @Override
    public boolean tryAddItems(ItemStack items) {
        return getContainer().tryAddItems(items);
    }

    @Override
    public void removeItems(ItemStack items) {
        getContainer().removeItems(items);
    }

    private Inventory getContainer() {
        EntityOperations.Entry entry = entity.getEntry();
        return new ContainerAccess(entity.workingSet(), entry.chunk(), entry.key());
    }
}
