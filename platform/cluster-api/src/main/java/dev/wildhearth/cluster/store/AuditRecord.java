package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceDelta;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's share of an accepted batch.
 *
 * @param wallClockMillis the worker's time, which need not increase with {@code position}
 * @param deltas concatenated encodings of {@link ResourceDelta}
 */
public record AuditRecord(long position, long wallClockMillis, byte[] deltas) {
    public static final Codec<AuditRecord> CODEC = Codecs.derive(AuditRecord.class);

    public List<ResourceDelta> decodeDeltas() {
        var decodedDeltas = new ArrayList<ResourceDelta>();
        var reader = new ByteReader(deltas);
        while (reader.hasRemaining()) {
            decodedDeltas.add(ResourceDelta.CODEC.read(reader));
        }
        return decodedDeltas;
    }
}
