package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.zip.CRC32C;

/** A log entry without its contents. Within one group, entries with equal index and term have equal checksums. */
public record EntryDigest(long index, int term, int checksum) {
    private static final Codec<Operation> OPERATION_CODEC = Codecs.derive(Operation.class);

    public static EntryDigest of(LogRecord.Entry entry) {
        var checksum = new CRC32C();
        checksum.update(OPERATION_CODEC.encode(entry.operation()));
        return new EntryDigest(entry.index(), entry.term(), (int) checksum.getValue());
    }
}
