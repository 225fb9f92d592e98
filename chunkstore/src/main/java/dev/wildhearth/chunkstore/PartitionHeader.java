package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.WorldSettings;
import java.util.List;

/** The row that makes a partition's other rows a complete copy of the log up to {@code position}. */
record PartitionHeader(long position, AuditTrail.Summary audit) {
    static final Codec<PartitionHeader> CODEC = Codecs.derive(PartitionHeader.class);

    static PartitionHeader createInitial(WorldSettings world) {
        return new PartitionHeader(world.getInitialCounter(), new AuditTrail.Summary(0, List.of()));
    }

    RowChange toChange(int partition) {
        return new RowChange.Put(Table.HEADER, partition, 0, CODEC.encode(this));
    }
}
