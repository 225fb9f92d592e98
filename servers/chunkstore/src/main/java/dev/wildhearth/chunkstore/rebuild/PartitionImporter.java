package dev.wildhearth.chunkstore.rebuild;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionMachines;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.SortedFile;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Writes the initial copy of one partition of a restored world into the database of a store that has never run. Importers
 * of different partitions may run concurrently: each builds its own files, and holds the database's monitor to write.
 */
public final class PartitionImporter implements AutoCloseable {
    private static final byte[] ABSENT = new byte[0];

    private final RowStore rows;
    private final WorldSettings world;
    private final int partition;
    private final Map<Table, SortedFile> openFiles = new EnumMap<>(Table.class);
    private final Map<Table, Long> fileBytes = new EnumMap<>(Table.class);

    /** Deletes the rows of an interrupted attempt, which may have read a damaged backup. */
    public PartitionImporter(RowStore rows, WorldSettings world, int partition) throws IOException {
        this.rows = rows;
        this.world = world;
        this.partition = partition;
        for (Table table : Table.values()) {
            if (table.isContent() && !rows.scanRows(table, partition, 0, 1).isEmpty()) {
                synchronized (rows) {
                    rows.deleteRows(table, partition);
                }
            }
        }
    }

    /** Resources must ascend by id. */
    public void addResource(ResourceImage image) throws IOException {
        addRow(Table.STATE, image, image.state());
        addRow(Table.CUSTOM_DATA, image, image.customData());
        addRow(Table.EDITED_TERRAIN, image, image.terrain());
        if (new ResourceImage(image.resourceId(), image.state(), ABSENT, ABSENT).toResource() instanceof Chunk chunk) {
            addRow(Table.MACHINES, image, PartitionMachines.encodeRow(chunk));
        }
    }

    /** Durably marks the copy as complete, and returns the items that are read back from the database. */
    public ItemCounter.Subtotal completeCopy() throws IOException {
        ingestFiles(List.copyOf(openFiles.keySet()));
        synchronized (rows) {
            rows.writeChanges(List.of(
                    CopyStatus.INITIAL.toChange(partition),
                    PartitionHeader.createInitial(world).toChange(partition)));
        }
        var counter = new ItemCounter();
        Optional<Long> nextKey = Optional.of(0L);
        while (nextKey.isPresent()) {
            StoreAdminProtocol.CensusPage page = new PartitionScanner(rows, partition).countItems(nextKey.get());
            counter.addSubtotal(page.subtotal());
            nextKey = page.nextKey();
        }
        return counter.toSubtotal();
    }

    /** Discards the unfinished files. */
    @Override
    public void close() {
        openFiles.values().forEach(SortedFile::close);
        openFiles.clear();
    }

    private void addRow(Table table, ResourceImage image, byte[] value) throws IOException {
        if (value.length == 0) {
            return;
        }
        SortedFile file = openFiles.get(table);
        if (file == null) {
            file = rows.createSortedFile(table, partition);
            openFiles.put(table, file);
        }
        file.appendRows(List.of(new Row(image.resourceId().value(), value)));
        if (fileBytes.merge(table, (long) value.length, Long::sum) >= TableWriter.FILE_BYTES) {
            ingestFiles(List.of(table));
        }
    }

    private void ingestFiles(List<Table> tables) throws IOException {
        List<SortedFile> files = tables.stream()
                .map(table -> requireNonNull(openFiles.get(table)))
                .toList();
        for (SortedFile file : files) {
            file.finish();
        }
        synchronized (rows) {
            rows.ingestCopiedFiles(files);
        }
        files.forEach(SortedFile::close);
        openFiles.keySet().removeAll(tables);
        fileBytes.keySet().removeAll(tables);
    }
}
