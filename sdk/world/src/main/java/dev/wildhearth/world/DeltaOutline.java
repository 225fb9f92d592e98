package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a store needs to know of an encoded {@link ResourceDelta} in order to validate, forward and keep it. Reading it
 * creates no object for a frequent mutation, and rejects the same malformed input as {@link ResourceDelta#CODEC}.
 */
public final class DeltaOutline {
    private final byte[] bytes;
    private final int startOffset;
    private final long resourceId;
    private final long version;
    private final boolean isInMachineChain;
    private final int mutationOffset;
    private final int endOffset;

    private boolean isSimple;
    private boolean setsCustomData;
    private boolean replacesBlocks;
    private int blockCount;
    private long sequenceNumber;

    /** The container of the first {@link Mutation.SetSlot}, and the highest index that is set in it, or -1. */
    private int containerKey;

    private int maxSlotIndex = -1;

    /** Alternating container keys and slot indexes in other containers. */
    private @Nullable IntArrayList otherSlots;

    /** Reads the next delta of {@code reader}, which reads {@code bytes}. */
    private DeltaOutline(byte[] bytes, ByteReader reader) {
        this.bytes = bytes;
        startOffset = reader.getOffset();
        resourceId = reader.readLong();
        version = reader.readLong();
        // The fields that are only skipped are described in DeltaCodec.
        reader.readLong();
        long playerId = reader.readLong();
        reader.readLong();
        int ruleId = reader.readInt();
        boolean isFormat3 = false;
        isSimple = ruleId != ResourceDelta.Cause.ERASURE_RULE_ID;
        boolean hasFormat2Fields = false;
        while (reader.readInt() == DeltaCodec.FORMAT_2_MARKER && !hasFormat2Fields) {
            long machineOwnerId = reader.readLong();
            int oldValueBytes = reader.readLength();
            reader.skipBytes(oldValueBytes);
            hasFormat2Fields = machineOwnerId != 0 || oldValueBytes > 0;
            isFormat3 |= !hasFormat2Fields;
        }
        isInMachineChain = isFormat3
                || (ResourceDelta.Cause.isMachineStep(playerId, ruleId)
                        && getResourceId().isChunk());
        mutationOffset = reader.getOffset();
        for (int count = reader.readLength(); count > 0; count--) {
            readMutation(reader);
        }
        endOffset = reader.getOffset();
    }

    /** Reads concatenated deltas. The results refer to {@code bytes}, which must not change. */
    public static List<DeltaOutline> readAll(byte[] bytes) {
        var outlines = new ArrayList<DeltaOutline>(2);
        for (var reader = new ByteReader(bytes); reader.hasRemaining(); ) {
            outlines.add(new DeltaOutline(bytes, reader));
        }
        return outlines;
    }

    public ResourceDelta decodeDelta() {
        return ResourceDelta.CODEC.read(new ByteReader(bytes, startOffset, endOffset - startOffset));
    }

    /** Returns the array of which the delta is a range. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getStartOffset() {
        return startOffset;
    }

    /** Returns the start of the delta's last part, which {@link EncodedMutations} describes. */
    public int getMutationOffset() {
        return mutationOffset;
    }

    public int getEndOffset() {
        return endOffset;
    }

    public ResourceId getResourceId() {
        return new ResourceId(resourceId);
    }

    public long getVersion() {
        return version;
    }

    /**
     * Returns whether the audit trail keeps the delta with the machine steps, and not with the players' edits. That holds for
     * a step's change of a chunk, and after {@link ResourceDelta#writeForMachineChain}.
     */
    public boolean isInMachineChain() {
        return isInMachineChain;
    }

    /**
     * Returns whether the delta changes only blocks, slots, custom data, machine ticks, and a player's position, replies and
     * one outcome, and each of them in a resource of the right kind. No delta of an erasure is simple.
     */
    public boolean isSimple() {
        return isSimple;
    }

    public boolean setsCustomData() {
        return setsCustomData;
    }

    /** Returns whether the delta advances the block version. */
    public boolean changesBlocks() {
        return blockCount > 0 || replacesBlocks;
    }

    /** Returns the number of {@link Mutation.SetBlock}s. */
    public int getBlockCount() {
        return blockCount;
    }

    /** Returns the sequence number of a simple delta's outcome, or 0 if it has none. */
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    /** Returns whether every slot that a simple delta sets exists. {@code slotCounts} maps a container key to its size, or to 0. */
    public boolean fitsSlots(IntUnaryOperator slotCounts) {
        boolean fits = maxSlotIndex < 0 || maxSlotIndex < slotCounts.applyAsInt(containerKey);
        for (int index = 0; otherSlots != null && index < otherSlots.size(); index += 2) {
            fits &= otherSlots.getInt(index + 1) < slotCounts.applyAsInt(otherSlots.getInt(index));
        }
        return fits;
    }

    private void readMutation(ByteReader reader) {
        ResourceId id = getResourceId();
        int tag = reader.readInt();
        // The compiler removes the objects that do not leave their branch.
        switch (tag) {
            case MutationCodec.SET_BLOCK -> {
                MutationCodec.readSetBlock(reader);
                blockCount++;
                isSimple &= id.isChunk();
            }
            case MutationCodec.SET_SLOT -> {
                Mutation.SetSlot slot = MutationCodec.readSetSlot(reader);
                addSlot(slot.containerKey(), slot.slotIndex());
            }
            case MutationCodec.RECORD_OUTCOME -> {
                long newSequenceNumber = MutationCodec.readRecordOutcome(reader).sequenceNumber();
                isSimple &= id.isPlayer() && sequenceNumber == 0 && newSequenceNumber != 0;
                sequenceNumber = newSequenceNumber;
            }
            case MutationCodec.RECORD_MACHINE_STEP -> {
                MutationCodec.readMachineStep(reader);
                isSimple &= id.isChunk();
            }
            default -> {
                switch (MutationCodec.readAfterTag(tag, reader)) {
                    case Mutation.SetCustomData _ -> setsCustomData = true;
                    case Mutation.SetPosition _, Mutation.RecordReply _ -> isSimple &= id.isPlayer();
                    case Mutation.ReplaceBlocks _ -> {
                        replacesBlocks = true;
                        isSimple = false;
                    }
                    default -> isSimple = false;
                }
            }
        }
    }

    private void addSlot(int key, int slotIndex) {
        isSimple &= slotIndex >= 0;
        if (maxSlotIndex < 0 || key == containerKey) {
            containerKey = key;
            maxSlotIndex = Math.max(maxSlotIndex, slotIndex);
        } else {
            otherSlots = otherSlots == null ? new IntArrayList(4) : otherSlots;
            otherSlots.add(key);
            otherSlots.add(slotIndex);
        }
    }
}
