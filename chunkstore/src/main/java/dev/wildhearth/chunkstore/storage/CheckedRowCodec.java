package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import java.util.zip.CRC32C;

/**
 * Appends a checksum to a row that no other copy can outvote. The database's checksums miss an alteration that precedes
 * them. A row of format 1 or 2 ends before the checksum.
 */
public record CheckedRowCodec<T>(Codec<T> fieldsCodec) implements Codec<T> {
    @Override
    public void write(ByteWriter writer, T value) {
        fieldsCodec.write(writer, value);
        writer.writeLong(computeChecksum(value));
    }

    @Override
    public T read(ByteReader reader) {
        T value = fieldsCodec.read(reader);
        if (reader.hasRemaining() && reader.readLong() != computeChecksum(value)) {
            throw new DecodingException("row has a wrong checksum: value=" + value);
        }
        return value;
    }

    private long computeChecksum(T value) {
        var checksum = new CRC32C();
        checksum.update(fieldsCodec.encode(value));
        return checksum.getValue();
    }
}
