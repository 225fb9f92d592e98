package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import java.util.List;

/** The last part of an encoded {@link ResourceDelta}: a count and that many mutations. It is about a quarter of a typical delta. */
public final class EncodedMutations {
    private static final FencingToken NO_TOKEN = new FencingToken(0);
    private static final ResourceDelta.Cause NO_CAUSE = new ResourceDelta.Cause(0, 0, 0, 1);

    private EncodedMutations() {}

    /** Applies the next mutations of {@code reader} as one edit. {@code buffer} is overwritten. */
    public static void applyEdit(ByteReader reader, Resource resource, List<Mutation> buffer) {
        buffer.clear();
        MutationCodec.readMutations(reader, reader.readLength(), buffer);
        for (int index = 0; index < buffer.size(); index++) {
            resource.apply(buffer.get(index));
        }
        resource.advanceVersion(buffer);
    }

    /** Writes a delta that has the mutations in a range of {@code bytes}, and no token, cause or old values. */
    public static void writeDelta(
            ByteWriter writer, ResourceId id, long version, byte[] bytes, int offset, int length) {
        DeltaCodec.writeHeader(writer, id, version, NO_TOKEN, NO_CAUSE, OldValues.NONE, false);
        writer.writeRaw(bytes, offset, length);
    }
}
