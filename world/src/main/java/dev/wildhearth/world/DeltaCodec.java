package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import java.util.ArrayList;

/**
 * The derived encoding of a {@link ResourceDelta}, with direct calls for the frequent mutations. Every edit passes
 * through it once on a worker and three times on stores, and a derived codec makes three indirect calls per mutation.
 */
final class DeltaCodec implements Codec<ResourceDelta> {
    private static final Codec<ResourceDelta.Cause> CAUSE_CODEC = Codecs.derive(ResourceDelta.Cause.class);
    private static final Codec<Mutation> MUTATION_CODEC = Codecs.derive(Mutation.class);
    private static final Variant<Mutation.SetBlock> SET_BLOCK = Variant.of(Mutation.SetBlock.class);
    private static final Variant<Mutation.SetSlot> SET_SLOT = Variant.of(Mutation.SetSlot.class);
    private static final Variant<Mutation.SetCustomData> SET_CUSTOM_DATA = Variant.of(Mutation.SetCustomData.class);
    private static final Variant<Mutation.RecordOutcome> RECORD_OUTCOME = Variant.of(Mutation.RecordOutcome.class);

    private record Variant<T>(int tag, Codec<T> codec) {
        static <T> Variant<T> of(Class<T> type) {
            return new Variant<>(type.getAnnotation(Tag.class).value(), Codecs.derive(type));
        }

        void write(ByteWriter writer, T mutation) {
            writer.writeInt(tag);
            codec.write(writer, mutation);
        }
    }

    @Override
    public void write(ByteWriter writer, ResourceDelta delta) {
        writer.writeLong(delta.resourceId().value());
        writer.writeLong(delta.version());
        writer.writeLong(delta.token().value());
        CAUSE_CODEC.write(writer, delta.cause());
        writer.writeInt(delta.mutations().size());
        for (Mutation mutation : delta.mutations()) {
            switch (mutation) {
                case Mutation.SetBlock set -> SET_BLOCK.write(writer, set);
                case Mutation.SetSlot set -> SET_SLOT.write(writer, set);
                case Mutation.SetCustomData set -> SET_CUSTOM_DATA.write(writer, set);
                case Mutation.RecordOutcome outcome -> RECORD_OUTCOME.write(writer, outcome);
                default -> MUTATION_CODEC.write(writer, mutation);
            }
        }
    }

    @Override
    public ResourceDelta read(ByteReader reader) {
        var resourceId = new ResourceId(reader.readLong());
        long version = reader.readLong();
        var token = new FencingToken(reader.readLong());
        ResourceDelta.Cause cause = CAUSE_CODEC.read(reader);
        int mutationCount = reader.readLength();
        var mutations = new ArrayList<Mutation>(mutationCount);
        while (mutations.size() < mutationCount) {
            mutations.add(MUTATION_CODEC.read(reader));
        }
        return new ResourceDelta(resourceId, version, token, cause, mutations);
    }
}
