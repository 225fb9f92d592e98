package dev.wildhearth.chunkstore.storage;

/** The kinds of rows. Ordinals are part of the storage format. */
public enum Table {
    /** One row: the format version and the world's settings. */
    IDENTITY,
    /** One row for each complete partition copy. Without it, the partition's other rows are garbage. */
    HEADER,
    /** One row for each partition: the generation plan and its progress. */
    GENERATION,
    /** By resource id: the state of each written resource. */
    STATE,
    /** By resource id. */
    CUSTOM_DATA,
    /** By chunk id: terrain into which block changes were compacted. */
    EDITED_TERRAIN,
    /** By chunk id: the schedules of its machines. */
    MACHINES,
    /** By last position: a block of feed records. */
    AUDIT,
    /** By chunk id: the generator's output. */
    GENERATED_TERRAIN,
    /** By chunk id: seeded bytes that bring a generated chunk to its planned size. */
    PADDING,
    /** Like {@link #AUDIT}, for the records of machines, which expire at another rate. */
    MACHINE_AUDIT,
    /** One row for each {@link Damage} that is not repaired yet. It describes this store, and is never copied. */
    DAMAGE,
    /** By resource id: the deltas that follow its {@link #STATE} and {@link #CUSTOM_DATA} rows. */
    CHANGES,
    /** One row for each partition whose audit trail has unconfirmed records. It describes this copy, and is never copied. */
    AUDIT_STATUS;

    public boolean isAudit() {
        return this == AUDIT || this == MACHINE_AUDIT;
    }

    /** Returns whether rows are keyed by resource id, and describe the resources' content. */
    public boolean isContent() {
        return this == STATE || this == CUSTOM_DATA || this == EDITED_TERRAIN || this == MACHINES || this == CHANGES;
    }

    /** Returns whether rows are recomputable, and added by {@link RowStore#ingestFile} only. */
    public boolean isGenerated() {
        return this == GENERATED_TERRAIN || this == PADDING;
    }
}
