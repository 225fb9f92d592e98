package dev.wildhearth.simulator.worker;

import static dev.wildhearth.simulator.PluginAssembly.createAction;
import static dev.wildhearth.simulator.PluginAssembly.createRule;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.game.Materials;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.ItemStack;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class UniqueItemIdTest {
    private static final int ACTION_ID = 2000;
    private static final int ITEMS_PER_EDIT = 1 << 20;

    @Test
    void createsUniqueItemsAfterSessionHasUsedAllItsIds() {
        var firstIds = new ArrayList<Long>();
        GamePlugin plugin =
                registry -> registry.addAction(ACTION_ID, createRule((_, _) -> {}, (itemCount, transaction) -> {
                    for (int index = 0; index < itemCount; index++) {
                        ItemStack item = transaction.createUniqueItem(Materials.AMULET);
                        transaction.declareDestroyed(item);
                        if (index == 0) {
                            firstIds.add(item.uniqueId());
                        }
                    }
                }));
        try (TestCluster cluster =
                PluginAssembly.startCluster(SimulationSettings.DEFAULTS.withWorkerCount(1), plugin)) {
            PlayerClient player = cluster.logIn(1);

            for (int count = 0; count <= (1 << 28) / ITEMS_PER_EDIT; count++) {
                assertThat(cluster.measureDuration(
                                () -> cluster.saveEdit(player, createAction(ACTION_ID, ITEMS_PER_EDIT))))
                        .isLessThan(Duration.ofMillis(500));
            }

            assertThat(firstIds).isSorted().doesNotHaveDuplicates();
            cluster.saveEdit(player, Town.installChest(Town.CHESTS.getFirst(), 0, 3));
            cluster.assertInvariantsHold();
        }
    }
}
