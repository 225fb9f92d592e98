package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ContainerTest {
    private static final ItemStack STONE = ItemStack.of(NaturalBlocks.STONE, 1);

    private final Container container = new Container(new ContainerSpec(1000, 1, 0));

    @Test
    void findsEverySlotOfLargeContainerInOrder() {
        for (int slotIndex = 0; slotIndex < 1000; slotIndex++) {
            assertThat(container.findSlot(ItemStack.EMPTY, 0)).isEqualTo(slotIndex);
            container.setSlot(slotIndex, STONE);
        }

        assertThat(container.findSlot(ItemStack.EMPTY, 0)).isEqualTo(-1);
        assertThat(container.getSlots()).hasSize(1000).containsOnly(STONE);
    }

    @Test
    void keepsDistantUniqueItemAcrossResizing() {
        var amulet = new ItemStack(20_001, 1, 7);
        container.setSlot(0, new ItemStack(20_001, 1, 6));
        assertThat(container.getSlot(999)).isEqualTo(ItemStack.EMPTY);
        assertThat(container.findSlot(amulet, 0)).isEqualTo(-1);

        container.setSlot(900, amulet);
        container.setSpec(new ContainerSpec(2000, 1, 0));
        container.setSpec(new ContainerSpec(901, 1, 0));

        assertThat(container.findSlot(amulet, 0)).isEqualTo(900);
        assertThat(container.findSlot(ItemStack.EMPTY, 900)).isEqualTo(-1);
        assertThatThrownBy(() -> container.getSlot(901)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
