package dev.wildhearth.examples.shop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShopPluginTest {
    private static final BlockPosition CHEST = new BlockPosition(100, 210, 100);
    private static final Actor SELLER = new Actor(1, CHEST, List.of());
    private static final Actor BUYER = new Actor(2, CHEST, List.of());

    private final TestWorld world = new TestWorld(new ShopPlugin());

    @BeforeEach
    void openShop() {
        world.giveItems(SELLER.playerId(), ItemStack.of(NaturalBlocks.LOG, 20));
        world.giveItems(BUYER.playerId(), ItemStack.of(ShopPlugin.COIN, 10));
        world.update(transaction -> {
            var chest = transaction.createContainer(CHEST, new ContainerSpec(27, 64, SELLER.playerId()));
            transaction.getInventory(SELLER.playerId()).moveItems(ItemStack.of(NaturalBlocks.LOG, 20), chest);
        });
        assertThat(setPrice(SELLER, 3)).isEqualTo(Outcome.SAVED);
    }

    @Test
    void swapsItemsForCoins() {
        assertThat(buyLogs(3, 2)).isEqualTo(Outcome.SAVED);

        assertThat(world.countPlayerItems(BUYER.playerId(), NaturalBlocks.LOG)).isEqualTo(2);
        assertThat(world.countContainerItems(CHEST, ShopPlugin.COIN)).isEqualTo(6);
    }

    @Test
    void returnsItemsWhenBuyerCannotPay() {
        assertThat(buyLogs(3, 4).reason()).startsWith("too few items");

        assertThat(world.countContainerItems(CHEST, NaturalBlocks.LOG)).isEqualTo(20);
        assertThat(world.countPlayerItems(BUYER.playerId(), NaturalBlocks.LOG)).isZero();
    }

    @Test
    void rejectsOutdatedPrice() {
        setPrice(SELLER, 5);

        assertThat(buyLogs(3, 1).reason()).startsWith("not for sale");
    }

    @Test
    void rejectsPriceFromAnotherPlayer() {
        assertThat(setPrice(BUYER, 1).reason()).contains("another player");
    }

    @Test
    void removesListingWithChestBlock() {
        assertThat(world.getBlockData(CHEST, "shop/" + NaturalBlocks.LOG)).isNotEmpty();

        world.update(transaction -> transaction.setBlock(CHEST, NaturalBlocks.STONE));

        assertThat(world.getBlockData(CHEST, "shop/" + NaturalBlocks.LOG)).isEmpty();
        assertThat(listChunkKeys()).isEmpty();
    }

    @Test
    void migratesListingsOfFirstVersionAndDropsOrphans() {
        setPrice(SELLER, 0);
        byte[] terms = new Listing(CHEST, NaturalBlocks.LOG, 2).encodeTerms(SELLER.playerId());
        world.update(transaction -> {
            transaction.getChunkData(CHEST).setValue("shop/" + CHEST.getBlockIndex() + "/" + NaturalBlocks.LOG, terms);
            transaction.getChunkData(CHEST).setValue("shop/0/1", terms);
        });

        assertThat(buyLogs(2, 1)).isEqualTo(Outcome.SAVED);

        assertThat(listChunkKeys()).isEmpty();
        assertThat(world.getBlockData(BlockPosition.ofBlockIndex(CHEST.getChunkId(), 0), "shop/1"))
                .isEmpty();
    }

    @Test
    void limitsListingsPerChest() {
        long savedCount = IntStream.range(100, 200)
                .mapToObj(itemType -> encodeInts(CHEST.x(), CHEST.y(), CHEST.z(), itemType, 1))
                .filter(payload -> world.runAction(SELLER, ShopPlugin.SET_PRICE_ACTION_ID, payload)
                        .equals(Outcome.SAVED))
                .count();

        assertThat(savedCount).isEqualTo(SetPrice.MAX_LISTING_COUNT - 1);
    }

    private List<String> listChunkKeys() {
        return world.query(transaction -> transaction.getChunkData(CHEST).listKeys(""));
    }

    private Outcome setPrice(Actor actor, int unitPrice) {
        return world.runAction(
                actor,
                ShopPlugin.SET_PRICE_ACTION_ID,
                encodeInts(CHEST.x(), CHEST.y(), CHEST.z(), NaturalBlocks.LOG, unitPrice));
    }

    private Outcome buyLogs(int unitPrice, int count) {
        return world.runAction(
                BUYER,
                ShopPlugin.BUY_ITEMS_ACTION_ID,
                encodeInts(CHEST.x(), CHEST.y(), CHEST.z(), NaturalBlocks.LOG, unitPrice, count));
    }

    private static byte[] encodeInts(int... values) {
        var buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
        buffer.asIntBuffer().put(values);
        return buffer.array();
    }
}
