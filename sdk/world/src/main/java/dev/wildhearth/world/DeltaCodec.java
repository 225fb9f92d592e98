package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.codec.VersionGate;
import java.util.ArrayList;

/**
 * The stored encoding of a {@link ResourceDelta}, with direct calls for the frequent mutations. See also
 * {@link MutationCodec}.
 *
 * <p>Format 1, which release 0.1.0 wrote, has no machine owner and no old values, and is still used for a delta without
 * either. Format 2 has {@link #FORMAT_2_MARKER} and those two fields before the delta count. Format 3 precedes
 * either with a marker and two empty fields, which format 2 never has. It tells a store to keep the delta in the machine chain.
 */
final class DeltaCodec implements Codec<ResourceDelta> {
    /** No edit with a delta has this delta count. */
    static final int FORMAT_2_MARKER = 0;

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
        writeDelta(writer, delta, false);
    }

    static void writeDelta(ByteWriter writer, ResourceDelta delta, boolean isFormat3) {
        writeHeader(
                writer,
                delta.resourceId(),
                delta.version(),
                delta.token(),
                delta.cause(),
                delta.oldValues(),
                isFormat3);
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

    /** Writes all that precedes the mutation count. {@link DeltaOutline} reads it too. */
    static void writeHeader(
            ByteWriter writer,
            ResourceId id,
            long version,
            FencingToken token,
            ResourceDelta.Cause cause,
            byte[] oldValues,
            boolean isFormat3) {
        writer.writeLong(id.value());
        writer.writeLong(version);
        writer.writeLong(token.value());
        writer.writeLong(cause.playerId());
        writer.writeLong(cause.sequenceNumber());
        writer.writeInt(cause.ruleId());
        if (isFormat3) {
            VersionGate.requireVersion(
                    ResourceDelta.MACHINE_CHAIN_CLUSTER_VERSION, "deltas of records in the machine chain");
            writeFormat2Fields(writer, 0, OldValues.NONE);
        }
        if (cause.machineOwnerId() != 0 || oldValues.length > 0) {
            writeFormat2Fields(writer, cause.machineOwnerId(), oldValues);
        }
        writer.writeInt(cause.deltaCount());
    }

    private static void writeFormat2Fields(ByteWriter writer, long machineOwnerId, byte[] oldValues) {
        writer.writeInt(FORMAT_2_MARKER);
        writer.writeLong(machineOwnerId);
        writer.writeBytes(oldValues);
    }

    @Override
    public ResourceDelta read(ByteReader reader) {
        var resourceId = new ResourceId(reader.readLong());
        long version = reader.readLong();
        var token = new FencingToken(reader.readLong());
        long playerId = reader.readLong();
        long sequenceNumber = reader.readLong();
        int ruleId = reader.readInt();
        int deltaCount = reader.readInt();
        long machineOwnerId = 0;
        byte[] oldValues = OldValues.NONE;
        while (deltaCount == FORMAT_2_MARKER && machineOwnerId == 0 && oldValues.length == 0) {
            machineOwnerId = reader.readLong();
            oldValues = reader.readBytes();
            deltaCount = reader.readInt();
        }
        var cause = new ResourceDelta.Cause(playerId, sequenceNumber, ruleId, deltaCount, machineOwnerId);
        int mutationCount = reader.readLength();
        var mutations = new ArrayList<Mutation>(mutationCount);
        MutationCodec.readMutations(reader, mutationCount, mutations);
        return new ResourceDelta(resourceId, version, token, cause, mutations, oldValues);
    }
}
