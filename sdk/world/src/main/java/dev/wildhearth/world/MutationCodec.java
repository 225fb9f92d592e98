package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.codec.Tag;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads the derived encoding of a {@link Mutation}, with direct calls for the frequent ones. A derived codec makes three
 * indirect calls per mutation, and every edit is read by each store and by the gateways that show it.
 */
final class MutationCodec {
    static final int SET_BLOCK = 1;
    static final int SET_SLOT = 2;
    static final int RECORD_OUTCOME = 8;
    static final int RECORD_MACHINE_STEP = 22;

    private static final Outcome.Status[] STATUSES = Outcome.Status.values();
    private static final Int2ObjectMap<Codec<?>> CODECS_BY_TAG = new Int2ObjectOpenHashMap<>();

    static {
        addCodecs(Mutation.class);
    }

    private MutationCodec() {}

    /** Adds the next {@code count} mutations to {@code mutations}. */
    static void readMutations(ByteReader reader, int count, List<Mutation> mutations) {
        for (int index = 0; index < count; index++) {
            mutations.add(readAfterTag(reader.readInt(), reader));
        }
    }

    static Mutation readAfterTag(int tag, ByteReader reader) {
        return switch (tag) {
            case SET_BLOCK -> readSetBlock(reader);
            case SET_SLOT -> readSetSlot(reader);
            case RECORD_OUTCOME -> readRecordOutcome(reader);
            case RECORD_MACHINE_STEP -> readMachineStep(reader);
            default -> {
                Codec<?> codec = CODECS_BY_TAG.get(tag);
                if (codec == null) {
                    throw new DecodingException("unknown tag: type=Mutation tag=" + tag);
                }
                yield (Mutation) codec.read(reader);
            }
        };
    }

    static Mutation.SetBlock readSetBlock(ByteReader reader) {
        return new Mutation.SetBlock(reader.readIndex(1 << 16), reader.readIndex(1 << 16));
    }

    static Mutation.SetSlot readSetSlot(ByteReader reader) {
        return new Mutation.SetSlot(reader.readInt(), reader.readInt(), readStack(reader));
    }

    static ItemStack readStack(ByteReader reader) {
        try {
            return new ItemStack(reader.readInt(), reader.readInt(), reader.readLong());
        } catch (IllegalArgumentException e) {
            throw new DecodingException("invalid ItemStack: " + e.getMessage(), e);
        }
    }

    static Mutation.RecordOutcome readRecordOutcome(ByteReader reader) {
        long sequenceNumber = reader.readLong();
        Outcome.Status status = STATUSES[reader.readIndex(STATUSES.length)];
        String reason = reader.readString();
        boolean isSaved = status == Outcome.Status.SAVED && reason.isEmpty();
        return new Mutation.RecordOutcome(sequenceNumber, isSaved ? Outcome.SAVED : new Outcome(status, reason));
    }

    static Mutation.RecordMachineStep readMachineStep(ByteReader reader) {
        return new Mutation.RecordMachineStep(reader.readInt(), reader.readLong());
    }

    private static void addCodecs(Class<?> type) {
        if (type.isSealed()) {
            Stream.of(type.getPermittedSubclasses()).forEach(MutationCodec::addCodecs);
        } else {
            CODECS_BY_TAG.put(type.getAnnotation(Tag.class).value(), Codecs.derive(type));
        }
    }
}
