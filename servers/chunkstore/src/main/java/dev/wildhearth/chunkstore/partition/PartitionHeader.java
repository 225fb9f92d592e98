package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.audit.AuditChain;
import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.audit.TimeIndex;
import dev.wildhearth.chunkstore.storage.CheckedRowCodec;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.WorldSettings;

/** The row that makes a partition's other rows a complete copy of the log up to {@code position}. */
public record PartitionHeader(long position, AuditTrail.Summary audit) {
    static final CheckedRowCodec<PartitionHeader> CODEC =
            new CheckedRowCodec<>(Codec.of(Codecs.derive(PartitionHeader.class)::write, PartitionHeader::read));

    private static final Codec<AuditChain.Summary> CHAIN_CODEC = Codecs.derive(AuditChain.Summary.class);
    private static final Codec<TimeIndex> TIME_INDEX_CODEC = Codecs.derive(TimeIndex.class);

    public static PartitionHeader createInitial(WorldSettings world) {
        return new PartitionHeader(world.getInitialCounter(), AuditTrail.Summary.EMPTY);
    }

    public RowChange toChange(int partition) {
        return new RowChange.Put(Table.HEADER, partition, 0, CODEC.encode(this));
    }

    /** A header of format 1 ends after its only chain, and one of format 2 or 3 before the retention clock. */
    private static PartitionHeader read(ByteReader reader) {
        long position = reader.readLong();
        AuditChain.Summary playerChain = CHAIN_CODEC.read(reader);
        AuditChain.Summary machineChain = reader.hasRemaining() ? CHAIN_CODEC.read(reader) : AuditChain.Summary.EMPTY;
        long breakPosition = reader.hasRemaining() ? reader.readLong() : 0;
        AuditTrail.Summary audit = reader.hasRemaining()
                ? new AuditTrail.Summary(
                        playerChain, machineChain, breakPosition, reader.readLong(), TIME_INDEX_CODEC.read(reader))
                : AuditTrail.Summary.createFromUnixTimes(playerChain, machineChain, breakPosition);
        return new PartitionHeader(position, audit);
    }
}
