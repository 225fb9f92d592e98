package dev.wildhearth.chunkstore.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An abandoned attempt to fill a copy must leave no row in the next one. */
class CopyWritesTest {
    private static final WorldSettings WORLD = new WorldSettings(7, 1, 64, 1, 0, 99);

    private final MemoryRowStore rows = new MemoryRowStore();

    @Test
    void batcherDropsWritesOfCopyThatWasCancelledWhileTheyWaited() throws IOException {
        var simulation = new Simulation(1);
        var storage =
                new Storage(simulation.addNode(new NodeId(Role.CHUNKSTORE, 0)).start(), WORLD, rows);
        var batcher = new CopyWriteBatcher(storage);
        var isCurrent = new AtomicBoolean(true);
        batcher.submitChanges(List.of(createChange(1)), isCurrent::get, () -> {});
        batcher.submitFile(rows.buildSortedFile(Table.STATE, 0, List.of(new Row(2, new byte[1]))), isCurrent::get);
        batcher.submitChanges(List.of(createChange(3)), isCurrent::get, () -> {});

        isCurrent.set(false);
        storage.submitCommand(store -> store.deleteRows(Table.STATE, 0), () -> {});
        batcher.submitChanges(List.of(createChange(4)), () -> true, () -> {});
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(rows.scanRows(Table.STATE, 0, 0, 100)).extracting(Row::key).containsExactly(4L);
    }

    @Test
    void importerDeletesRowsOfEarlierAttempt() throws IOException {
        for (long playerId : List.of(1L, 2L)) {
            try (var importer = new PartitionImporter(rows, WORLD, 0)) {
                importer.addResource(ResourceImage.of(Resource.createInitial(ResourceId.ofPlayer(playerId))));

                assertThat(importer.completeCopy().resourceCount()).isOne();
            }
        }
    }

    private static RowChange createChange(long key) {
        return new RowChange.Put(Table.STATE, 0, key, new byte[1]);
    }
}
