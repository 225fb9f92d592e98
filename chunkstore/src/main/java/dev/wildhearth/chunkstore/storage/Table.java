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
    PADDING;

    /** Returns whether rows are recomputable, and added by {@link RowStore#ingestRows} only. */
    public boolean isGenerated() {
        return this == GENERATED_TERRAIN || this == PADDING;
    }
}
