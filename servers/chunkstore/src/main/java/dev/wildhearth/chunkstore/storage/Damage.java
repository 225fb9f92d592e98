package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import java.io.IOException;
import java.util.List;

/** A loss in one partition. It is stored as a row of {@link Table#DAMAGE} until the loss is repaired. */
public sealed interface Damage {
    Codec<Damage> CODEC = Codecs.derive(Damage.class);

    int partition();

    String cause();

    /** The copy is incomplete or wrong, and its remaining rows are still in the database. */
    @Tag(1)
    record Copy(int partition, String cause) implements Damage {}

    /** The whole database was moved to the quarantine, so any row of the partition is a remnant of a later write. */
    @Tag(2)
    record Quarantined(int partition, String cause) implements Damage {}

    /** Rows of generated tables are missing. */
    @Tag(3)
    record Generated(int partition, String cause) implements Damage {}

    /** Rows of an audit table are missing between {@code firstKey} and {@code lastKey}, inclusive. */
    @Tag(4)
    record AuditRange(int partition, Table table, long firstKey, long lastKey, String cause) implements Damage {}

    /** Returns the consequence of losing unknown rows of {@code table}. */
    static Damage ofTable(Table table, int partition, String cause) {
        if (table.isAudit()) {
            return new AuditRange(partition, table, 0, Long.MAX_VALUE, cause);
        }
        return table.isGenerated() ? new Generated(partition, cause) : new Copy(partition, cause);
    }

    static List<Damage> readAll(RowReader rows, int partition) throws IOException {
        return rows.scanRows(Table.DAMAGE, partition, 0, Integer.MAX_VALUE).stream()
                .map(row -> CODEC.decode(row.value()))
                .toList();
    }

    /** Returns whether the partition must not be served until it is replaced. */
    default boolean invalidatesCopy() {
        return this instanceof Copy || this instanceof Quarantined;
    }

    default RowChange toInsertion() {
        return new RowChange.Put(Table.DAMAGE, partition(), getRowKey(), CODEC.encode(this));
    }

    default RowChange toDeletion() {
        return new RowChange.Put(Table.DAMAGE, partition(), getRowKey(), new byte[0]);
    }

    private long getRowKey() {
        return switch (this) {
            case Copy _ -> 0;
            case Quarantined _ -> 1;
            case Generated _ -> 2;
            case AuditRange range -> range.table() == Table.AUDIT ? 3 : 4;
        };
    }
}
