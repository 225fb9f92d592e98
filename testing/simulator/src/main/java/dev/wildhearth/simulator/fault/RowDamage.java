package dev.wildhearth.simulator.fault;

import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Changes a stopped chunk store's rows so that every checksum stays valid and no header shows the change. */
public final class RowDamage {
    private static final List<Table> CONTENT_TABLES =
            List.of(Table.STATE, Table.CHANGES, Table.CUSTOM_DATA, Table.EDITED_TERRAIN, Table.MACHINES);

    /** No simulated player has this id or a higher one. */
    private static final long FIRST_UNUSED_PLAYER_ID = 1_000_000;

    private final MemoryRowStore rows;
    private final WorldSettings world;

    public RowDamage(ClusterNode store, WorldSettings world) {
        this.world = world;
        rows = store.getRows();
    }

    /** Returns the partitions of which the store has a readable header. */
    public List<Integer> listPartitions() {
        return IntStream.range(0, world.partitionCount())
                .filter(partition -> !scanRows(rows, Table.HEADER, partition).isEmpty())
                .boxed()
                .toList();
    }

    /** Returns the position up to which the retention has deleted records of either audit chain, or 0. */
    public long readTrimmedPosition(int partition) {
        try {
            AuditTrail.Summary audit =
                    new PartitionScanner(rows, partition).readHeader().audit();
            return Math.max(
                    audit.playerChain().trimmedPosition(), audit.machineChain().trimmedPosition());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the header: partition=" + partition, e);
        }
    }

    /** Makes the copy look as it does after an upgrade from a release without comparisons. */
    public void markMigrated(int partition) {
        writeRow(Table.HEADER, partition, CopyStatus.ROW_KEY, new byte[0]);
    }

    /** Returns each row that {@code isLost} to its value in {@code olderRows}, as the loss of a table file does. */
    public void revertRows(int partition, RowReader olderRows, BooleanSupplier isLost) {
        for (Table table : CONTENT_TABLES) {
            Map<Long, byte[]> olderValues =
                    scanRows(olderRows, table, partition).stream().collect(Collectors.toMap(Row::key, Row::value));
            for (Row row : scanRows(rows, table, partition)) {
                if (isLost.getAsBoolean()) {
                    writeRow(table, partition, row.key(), olderValues.getOrDefault(row.key(), new byte[0]));
                }
            }
        }
    }

    /** Gives each resource that {@code isSelected} a container of stone that no edit created, without a new version. */
    public void forgeContainers(int partition, BooleanSupplier isSelected) {
        for (Row row : scanRows(rows, Table.STATE, partition)) {
            if (isSelected.getAsBoolean()) {
                forgeContainer(partition, new ResourceId(row.key()), row.value());
            }
        }
    }

    /** Adds a player record with items, which only a scan of the whole copy reads. */
    public void forgePlayer(int partition) {
        forgeContainer(partition, findUnusedPlayer(partition), new byte[0]);
    }

    boolean hasForgedPlayer() {
        return listPartitions().stream()
                .anyMatch(partition -> scanRows(rows, Table.STATE, partition).stream()
                        .anyMatch(
                                row -> row.key() == findUnusedPlayer(partition).value()));
    }

    private ResourceId findUnusedPlayer(int partition) {
        return LongStream.iterate(FIRST_UNUSED_PLAYER_ID, id -> id + 1)
                .mapToObj(ResourceId::ofPlayer)
                .filter(id -> world.getPartition(id) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the copy has a status that lets it count, and no conflict. */
    boolean isVerified(int partition) {
        try {
            return CopyStatus.readFrom(rows, partition).isVerified()
                    && rows.scanRows(Table.HEADER, partition, CopyStatus.ROW_KEY + 1, 1)
                            .isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    private void forgeContainer(int partition, ResourceId id, byte[] state) {
        Resource resource = new ResourceImage(id, state, new byte[0], new byte[0]).toResource();
        resource.apply(new Mutation.SetContainer(1, Optional.of(new ContainerSpec(1, 64, 0))));
        resource.apply(new Mutation.SetSlot(1, 0, ItemStack.of(NaturalBlocks.STONE, 64)));
        writeRow(Table.STATE, partition, id.value(), ResourceImage.encodeState(resource));
    }

    private void writeRow(Table table, int partition, long key, byte[] value) {
        try {
            rows.writeChanges(List.of(new RowChange.Put(table, partition, key, value)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Row> scanRows(RowReader reader, Table table, int partition) {
        try {
            return reader.scanRows(table, partition, 0, Integer.MAX_VALUE);
        } catch (IOException _) {
            return List.of();
        }
    }
}
