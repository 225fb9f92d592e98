package dev.wildhearth.examples.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class CustomWorldPluginTest {
    private static final Actor PLAYER = new Actor(9, new BlockPosition(0, 255, 0), List.of());
    private static final BlockPosition HOME = new BlockPosition(96, 64, 96);

    private final TestWorld world = new TestWorld(new WalledPlots(), new CustomWorldPlugin());

    @Test
    void spawnsPlayerOnGeneratedGroundWithTorches() {
        assertThat(world.spawnPlayer(PLAYER)).isEqualTo(HOME);

        assertThat(world.countPlayerItems(PLAYER.playerId(), CustomWorldPlugin.TORCH))
                .isEqualTo(8);
        assertThat(world.getBlock(new BlockPosition(96, WalledPlots.GROUND_Y, 96)))
                .isEqualTo(NaturalBlocks.GRASS);
    }

    @Test
    void teleportsPlayerAboveBuiltBlock() {
        world.update(transaction -> transaction.setBlock(HOME, NaturalBlocks.STONE));

        assertThat(world.runAction(PLAYER, CustomWorldPlugin.RETURN_HOME_ACTION_ID, new byte[0]))
                .isEqualTo(Outcome.SAVED);

        assertThat(world.findTeleportDestination(PLAYER.playerId())).contains(new BlockPosition(96, 65, 96));
    }

    @Test
    void stopsPlayerAtWallUntilGapIsTwoBlocksHigh() {
        var start = new BlockPosition(125, 64, 96);
        var target = new BlockPosition(130, 64, 96);

        world.update(transaction -> transaction.setBlock(new BlockPosition(128, 64, 96), CustomWorldPlugin.TORCH));
        assertThat(world.checkMove(start, target)).isEqualTo(new BlockPosition(127, 64, 96));

        world.update(transaction -> transaction.setBlock(new BlockPosition(128, 65, 96), NaturalBlocks.AIR));
        assertThat(world.checkMove(start, target)).isEqualTo(target);
    }
}
