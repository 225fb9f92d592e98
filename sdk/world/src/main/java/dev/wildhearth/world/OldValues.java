package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Mutation.Reversible;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetCustomData;
import dev.wildhearth.world.Mutation.SetSlot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of {@link ResourceDelta#oldValues}: one entry for each reversible mutation, in order. The entry of a
 * frequent mutation omits what its inverse has in common with it.
 */
public final class OldValues {
    static final byte[] NONE = new byte[0];

    private static final Codec<Mutation> MUTATION_CODEC = Codecs.derive(Mutation.class);
    private static final Codec<ItemStack> STACK_CODEC = Codecs.derive(ItemStack.class);

    private OldValues() {}

    /** {@code inverses} has one element for each reversible element of {@code mutations}. {@code buffer} is overwritten. */
    public static byte[] encodeInverses(List<Mutation> mutations, List<Reversible> inverses, ByteWriter buffer) {
        if (inverses.isEmpty()) {
            return NONE;
        }
        buffer.clear();
        int inverseIndex = 0;
        for (Mutation mutation : mutations) {
            if (mutation instanceof Reversible) {
                switch (inverses.get(inverseIndex++)) {
                    case SetBlock inverse -> buffer.writeInt(inverse.blockType());
                    case SetSlot inverse -> STACK_CODEC.write(buffer, inverse.stack());
                    case SetCustomData inverse ->
                        writeDifference(buffer, ((SetCustomData) mutation).value(), inverse.value());
                    case Mutation.SetEntityStepTick inverse ->
                        buffer.writeLong(((Mutation.SetEntityStepTick) mutation).tick() - inverse.tick());
                    case Mutation.SetEntityVersion inverse ->
                        buffer.writeLong(((Mutation.SetEntityVersion) mutation).version() - inverse.version());
                    case Reversible inverse -> MUTATION_CODEC.write(buffer, inverse);
                }
            }
        }
        byte[] encoding = buffer.toByteArray();
        buffer.clear();
        return encoding;
    }

    static List<Reversible> decodeInverses(List<Reversible> mutations, byte[] encoding) {
        var reader = new ByteReader(encoding);
        var inverses = new ArrayList<Reversible>(mutations.size());
        for (Reversible mutation : mutations) {
            inverses.add(
                    switch (mutation) {
                        case SetBlock set -> new SetBlock(set.blockIndex(), reader.readInt());
                        case SetSlot set -> new SetSlot(set.containerKey(), set.slotIndex(), STACK_CODEC.read(reader));
                        case SetCustomData set -> new SetCustomData(set.key(), readDifference(reader, set.value()));
                        case Mutation.SetEntityStepTick set ->
                            new Mutation.SetEntityStepTick(set.entityKey(), set.tick() - reader.readLong());
                        case Mutation.SetEntityVersion set ->
                            new Mutation.SetEntityVersion(
                                    set.entityKey(), set.entityId(), set.version() - reader.readLong());
                        default -> (Reversible) MUTATION_CODEC.read(reader);
                    });
        }
        return inverses;
    }

    /** Writes the lengths of the common prefix and suffix, and the bytes of {@code oldValue} between them. */
    private static void writeDifference(ByteWriter writer, byte[] newValue, byte[] oldValue) {
        int mismatchIndex = Arrays.mismatch(newValue, oldValue);
        int prefixLength = mismatchIndex < 0 ? oldValue.length : mismatchIndex;
        int maxSuffixLength = Math.min(newValue.length, oldValue.length) - prefixLength;
        int suffixLength = 0;
        while (suffixLength < maxSuffixLength
                && newValue[newValue.length - 1 - suffixLength] == oldValue[oldValue.length - 1 - suffixLength]) {
            suffixLength++;
        }
        int middleLength = oldValue.length - prefixLength - suffixLength;
        writer.writeInt(prefixLength);
        writer.writeInt(suffixLength);
        writer.writeInt(middleLength);
        writer.writeRaw(oldValue, prefixLength, middleLength);
    }

    private static byte[] readDifference(ByteReader reader, byte[] newValue) {
        int prefixLength = reader.readIndex(newValue.length + 1);
        int suffixLength = reader.readIndex(newValue.length - prefixLength + 1);
        byte[] middle = reader.readBytes();
        var oldValue = new ByteWriter(prefixLength + middle.length + suffixLength);
        oldValue.writeRaw(newValue, 0, prefixLength);
        oldValue.writeRaw(middle, 0, middle.length);
        oldValue.writeRaw(newValue, newValue.length - suffixLength, suffixLength);
        return oldValue.getBuffer();
    }
}
