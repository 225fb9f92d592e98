package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.audit.AuditChain;
import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.WorldSettings;
import java.util.zip.CRC32C;

/**
 * The row that makes a partition's other rows a complete copy of the log up to {@code position}. It has its own checksum,
 * because no other copy can outvote it: the commit log stops if one store reports a position beyond the log's end.
 */
record PartitionHeader(long position, AuditTrail.Summary audit) {
    static final Codec<PartitionHeader> CODEC = Codec.of(PartitionHeader::write, PartitionHeader::read);

    private static final Codec<PartitionHeader> FIELDS_CODEC = Codecs.derive(PartitionHeader.class);
    private static final Codec<AuditChain.Summary> CHAIN_CODEC = Codecs.derive(AuditChain.Summary.class);

    static PartitionHeader createInitial(WorldSettings world) {
        return new PartitionHeader(world.getInitialCounter(), AuditTrail.Summary.EMPTY);
    }

    RowChange toChange(int partition) {
        return new RowChange.Put(Table.HEADER, partition, 0, CODEC.encode(this));
    }

    private static void write(ByteWriter writer, PartitionHeader header) {
        FIELDS_CODEC.write(writer, header);
        writer.writeLong(header.computeChecksum());
    }

    /** A header of format 1 ends after its only chain, and one of format 2 before the checksum. */
    private static PartitionHeader read(ByteReader reader) {
        long position = reader.readLong();
        AuditChain.Summary playerChain = CHAIN_CODEC.read(reader);
        AuditTrail.Summary audit = reader.hasRemaining()
                ? new AuditTrail.Summary(playerChain, CHAIN_CODEC.read(reader), reader.readLong())
                : new AuditTrail.Summary(playerChain, AuditChain.Summary.EMPTY, 0);
        var header = new PartitionHeader(position, audit);
        if (reader.hasRemaining() && reader.readLong() != header.computeChecksum()) {
            throw new DecodingException("partition header has a wrong checksum: position=" + position);
        }
        return header;
    }

    private long computeChecksum() {
        var checksum = new CRC32C();
        checksum.update(FIELDS_CODEC.encode(this));
        return checksum.getValue();
    }
}
