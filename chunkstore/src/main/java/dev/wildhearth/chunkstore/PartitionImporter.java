package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Writes the initial copy of one partition of a restored world into the database of a store that has never run. */
public final class PartitionImporter {
    private static final int BATCH_BYTES = 4 << 20;

    private final RowStore rows;
    private final WorldSettings world;
    private final int partition;
    private final List<RowChange> changes = new ArrayList<>();
    private long pendingBytes;

    public PartitionImporter(RowStore rows, WorldSettings world, int partition) throws IOException {
        this.rows = rows;
        this.world = world;
        this.partition = partition;
        StoreIdentity.verifyIdentity(rows, world);
        StoreIdentity.writeIdentity(rows, world);
    }

    public void addResource(ResourceImage image) throws IOException {
        addRow(Table.STATE, image, image.state());
        addRow(Table.CUSTOM_DATA, image, image.customData());
        addRow(Table.EDITED_TERRAIN, image, image.terrain());
        if (image.toResource() instanceof Chunk chunk) {
            addRow(Table.MACHINES, image, PartitionMachines.encodeRow(chunk));
        }
        if (pendingBytes >= BATCH_BYTES) {
            writeChanges();
        }
    }

    /** Durably marks the copy as complete, and returns the items that are read back from the database. */
    public ItemCounter.Subtotal completeCopy() throws IOException {
        changes.add(CopyStatus.INITIAL.toChange(partition));
        changes.add(PartitionHeader.createInitial(world).toChange(partition));
        writeChanges();
        var counter = new ItemCounter();
        Optional<Long> nextKey = Optional.of(0L);
        while (nextKey.isPresent()) {
            StoreAdminProtocol.CensusPage page = new PartitionScanner(rows, partition).countItems(nextKey.get());
            counter.addSubtotal(page.subtotal());
            nextKey = page.nextKey();
        }
        return counter.toSubtotal();
    }

    private void addRow(Table table, ResourceImage image, byte[] value) {
        if (value.length > 0) {
            changes.add(new RowChange.Put(table, partition, image.resourceId().value(), value));
            pendingBytes += value.length;
        }
    }

    private void writeChanges() throws IOException {
        rows.writeChanges(changes);
        changes.clear();
        pendingBytes = 0;
    }
}
