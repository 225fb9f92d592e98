package dev.wildhearth.chunkstore.rebuild;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionMachines;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.StoreIdentity;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Writes the initial copy of one partition of a restored world into the database of a store that has never run. */
public final class PartitionImporter {
    /** The rows of one file are held in memory. */
    private static final int FILE_BYTES = 32 << 20;

    private final RowStore rows;
    private final WorldSettings world;
    private final int partition;
    private final Map<Table, List<Row>> pendingRows = new EnumMap<>(Table.class);
    private final Map<Table, Long> pendingBytes = new EnumMap<>(Table.class);

    public PartitionImporter(RowStore rows, WorldSettings world, int partition) throws IOException {
        this.rows = rows;
        this.world = world;
        this.partition = partition;
        StoreIdentity.verifyIdentity(rows, world);
        StoreIdentity.writeIdentity(rows, world);
    }

    /** Resources must ascend by id. */
    public void addResource(ResourceImage image) throws IOException {
        addRow(Table.STATE, image, image.state());
        addRow(Table.CUSTOM_DATA, image, image.customData());
        addRow(Table.EDITED_TERRAIN, image, image.terrain());
        if (image.toResource() instanceof Chunk chunk) {
            addRow(Table.MACHINES, image, PartitionMachines.encodeRow(chunk));
        }
    }

    /** Durably marks the copy as complete, and returns the items that are read back from the database. */
    public ItemCounter.Subtotal completeCopy() throws IOException {
        for (Table table : List.copyOf(pendingRows.keySet())) {
            ingestRows(table);
        }
        rows.writeChanges(List.of(
                CopyStatus.INITIAL.toChange(partition),
                PartitionHeader.createInitial(world).toChange(partition)));
        var counter = new ItemCounter();
        Optional<Long> nextKey = Optional.of(0L);
        while (nextKey.isPresent()) {
            StoreAdminProtocol.CensusPage page = new PartitionScanner(rows, partition).countItems(nextKey.get());
            counter.addSubtotal(page.subtotal());
            nextKey = page.nextKey();
        }
        return counter.toSubtotal();
    }

    private void addRow(Table table, ResourceImage image, byte[] value) throws IOException {
        if (value.length > 0) {
            pendingRows
                    .computeIfAbsent(table, _ -> new ArrayList<>())
                    .add(new Row(image.resourceId().value(), value));
            if (pendingBytes.merge(table, (long) value.length, Long::sum) >= FILE_BYTES) {
                ingestRows(table);
            }
        }
    }

    private void ingestRows(Table table) throws IOException {
        rows.ingestRows(table, partition, requireNonNull(pendingRows.remove(table)));
        pendingBytes.remove(table);
    }
}
