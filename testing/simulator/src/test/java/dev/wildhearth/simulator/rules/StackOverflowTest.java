package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A rule overflows the stack at each depth of a mutation. A damaged tree of block updates would throw or loop. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StackOverflowTest {
    private static final int ACTION_ID = 1000;
    private static final int BLOCK_TYPE = 500;
    private static final int BLOCK_COUNT = 200;
    private static final int NO_RECURSION = -1;

    private int remainingFrameCount;

    @Test
    void overflowInsideMutationChangesNothing() {
        try (TestCluster cluster = PluginAssembly.startCluster(SimulationSettings.DEFAULTS, this::registerRules)) {
            PlayerClient player = cluster.logIn(1);
            // This edit initializes all classes, which an overflow in an initializer would leave unusable.
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, NO_RECURSION));
            cluster.runMillis(500);
            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, NO_RECURSION));

            for (int index = 0; index < 600; index++) {
                assertThat(cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, index % 100))
                                .reason())
                        .startsWith("rule failed");
            }

            cluster.saveEdit(player, PluginAssembly.createAction(ACTION_ID, NO_RECURSION));
            cluster.assertInvariantsHold();
        }
    }

    private void registerRules(GameRegistry registry) {
        registry.addBlockRule(1001, Set.of(BLOCK_TYPE), (_, _) -> {});
        registry.addAction(
                ACTION_ID,
                PluginAssembly.createRule(
                        (_, resources) -> resources.addChunkWithBlocks(getPosition(0)), (frameCount, transaction) -> {
                            remainingFrameCount = frameCount;
                            if (frameCount == NO_RECURSION) {
                                IntStream.range(0, BLOCK_COUNT)
                                        .forEach(index -> transaction.setBlock(getPosition(index), BLOCK_TYPE));
                                scheduleUpdates(transaction, 1_000_000);
                            } else {
                                overflowStack(transaction);
                            }
                        }));
    }

    /** Schedules updates with {@link #remainingFrameCount} frames of stack left. */
    @SuppressWarnings("InfiniteRecursion")
    private void overflowStack(Transaction transaction) {
        try {
            overflowStack(transaction);
        } finally {
            if (remainingFrameCount-- == 0) {
                scheduleUpdates(transaction, 1000);
            }
        }
    }

    private static void scheduleUpdates(Transaction transaction, int minDelayTicks) {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            transaction.scheduleBlockUpdate(getPosition(index), minDelayTicks + index * 37 % BLOCK_COUNT);
        }
    }

    private static BlockPosition getPosition(int index) {
        return new BlockPosition(40, 20 + index, 40);
    }
}
