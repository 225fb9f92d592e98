package dev.wildhearth.examples.world;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;

/** Starts each player in a plot with some torches, stops players at walls, and teleports them home on request. */
public final class CustomWorldPlugin implements GamePlugin {
    static final int RETURN_HOME_ACTION_ID = 1500;
    static final int TORCH = 12_200;

    /** Players share the plots of a square with this side, which takes a world of 32 chunks per side. */
    private static final int SIDE_PLOTS = 8;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addBlock(BlockDefinition.of(TORCH, "torch").withSolid(false));
        registry.enableMovementCheck();
        registry.addAction(RETURN_HOME_ACTION_ID, new ReturnHome());
        registry.setSpawnRule(1501, transaction -> {
            var torches = ItemStack.of(TORCH, 8);
            transaction.declareCreated(torches);
            transaction.getActorInventory().addItems(torches);
            return findSpawnPosition(transaction);
        });
    }

    /** Returns the position above the highest solid block at the center of the actor's plot. */
    private static BlockPosition findSpawnPosition(ActionTransaction transaction) {
        int plotIndex = (int) (transaction.getActor().playerId() % (SIDE_PLOTS * SIDE_PLOTS));
        int x = plotIndex % SIDE_PLOTS * WalledPlots.PLOT_SIDE + WalledPlots.PLOT_SIDE / 2;
        int z = plotIndex / SIDE_PLOTS * WalledPlots.PLOT_SIDE + WalledPlots.PLOT_SIDE / 2;
        int y = BlockPosition.WORLD_HEIGHT - 1;
        while (y > 0 && !transaction.getContent().isSolid(transaction.getBlock(new BlockPosition(x, y - 1, z)))) {
            y--;
        }
        return new BlockPosition(x, y, z);
    }

    /** The payload is ignored. */
    private static final class ReturnHome implements Rule<byte[], ActionTransaction> {
        @Override
        public byte[] decodePayload(byte[] payload) {
            return payload;
        }

        @Override
        public void apply(byte[] payload, ActionTransaction transaction) {
            transaction.teleportPlayer(transaction.getActor().playerId(), findSpawnPosition(transaction));
        }
    }
}
