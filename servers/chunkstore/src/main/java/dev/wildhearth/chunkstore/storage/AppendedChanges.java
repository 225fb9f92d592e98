package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.EncodedMutations;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of a large resource since its base rows, {@link Table#STATE} and {@link Table#CUSTOM_DATA}, were written.
 * A flush appends them to its row of {@link Table#CHANGES}. Once that row would exceed half of the base rows that it
 * affects, those are rewritten instead, so a write costs about three times its deltas at any size of the resource.
 */
public final class AppendedChanges {
    /** Smaller base rows are always rewritten. */
    private static final int MIN_BASE_BYTES = 512;

    private final int stateBytes;

    /** At most the size of the stored custom data. It is 0 until that row has been read. */
    private int customDataBytes;

    /** The size of the stored and the unflushed deltas. */
    private long byteCount;

    private boolean hasStoredRow;
    private boolean changesCustomData;
    private boolean isRewriteDue;
    private @Nullable ByteWriter unflushedDeltas;

    /** Describes base rows of the given sizes, without deltas. */
    public AppendedChanges(int stateBytes, int customDataBytes) {
        this.stateBytes = stateBytes;
        this.customDataBytes = customDataBytes;
    }

    /** Returns null if the base rows of {@code resource} are small, which is unknown while its custom data is omitted. */
    public static @Nullable AppendedChanges createIfLarge(Resource resource, int stateBytes, int customDataBytes) {
        return stateBytes + customDataBytes >= MIN_BASE_BYTES || !resource.hasCustomData()
                ? new AppendedChanges(stateBytes, customDataBytes)
                : null;
    }

    /** Returns the resource that {@code base} and its {@code row} of changes describe. */
    public static ResourceImage mergeImage(ResourceImage base, byte[] row) {
        if (row.length == 0) {
            return base;
        }
        Resource resource = base.toResource();
        decodeRow(row).forEach(delta -> applyStoredDelta(resource, delta));
        return ResourceImage.of(resource);
    }

    /** Applies the {@code deltas} of the stored row to the decoded base rows. It skips deltas that a repeated write has doubled. */
    public void applyRow(Resource resource, List<ResourceDelta> deltas, int rowBytes) {
        byteCount = rowBytes;
        hasStoredRow = rowBytes > 0;
        for (ResourceDelta delta : deltas) {
            changesCustomData |= applyStoredDelta(resource, delta) && setsCustomData(delta);
        }
    }

    /**
     * Records the delta that leads to {@code version}, after which the resource has {@code newCustomDataBytes}. Its
     * {@link EncodedMutations} are a range of {@code bytes}. Its token, cause and old values are only in the audit trail.
     */
    public void addDelta(
            ResourceId id,
            long version,
            byte[] bytes,
            int offset,
            int length,
            boolean setsCustomData,
            int newCustomDataBytes) {
        changesCustomData |= setsCustomData;
        int baseBytes = stateBytes + (changesCustomData ? Math.min(customDataBytes, newCustomDataBytes) : 0);
        if (isRewriteDue || baseBytes < MIN_BASE_BYTES || 2 * (byteCount + length) > baseBytes) {
            isRewriteDue = true;
            unflushedDeltas = null;
        } else {
            unflushedDeltas = unflushedDeltas == null ? new ByteWriter() : unflushedDeltas;
            int startSize = unflushedDeltas.size();
            EncodedMutations.writeDelta(unflushedDeltas, id, version, bytes, offset, length);
            byteCount += unflushedDeltas.size() - startSize;
        }
    }

    /** Makes the next flush rewrite the base rows, so that no row keeps a value that the deltas have replaced. */
    public void requireRewrite() {
        isRewriteDue = true;
    }

    /** Removes the deltas to append, or returns nothing if the base rows must be rewritten. */
    public Optional<byte[]> drainDeltas() {
        Optional<byte[]> deltas = Optional.ofNullable(unflushedDeltas).map(ByteWriter::toByteArray);
        unflushedDeltas = null;
        hasStoredRow |= deltas.isPresent();
        return deltas;
    }

    /** Returns whether a rewrite of the base rows must include the custom data. */
    public boolean changesCustomData() {
        return changesCustomData;
    }

    public int getCustomDataBytes() {
        return customDataBytes;
    }

    public void setCustomDataBytes(int rowBytes) {
        customDataBytes = rowBytes;
    }

    public boolean hasStoredRow() {
        return hasStoredRow;
    }

    public static List<ResourceDelta> decodeRow(byte[] row) {
        var deltas = new ArrayList<ResourceDelta>();
        for (var reader = new ByteReader(row); reader.hasRemaining(); ) {
            deltas.add(ResourceDelta.CODEC.read(reader));
        }
        return deltas;
    }

    public static boolean setsCustomData(ResourceDelta delta) {
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetCustomData) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code delta} was applied, and not skipped as a repetition. */
    public static boolean applyStoredDelta(Resource resource, ResourceDelta delta) {
        if (delta.version() <= resource.getVersion()) {
            return false;
        }
        try {
            resource.apply(delta);
            return true;
        } catch (RuntimeException e) {
            throw new DecodingException("a stored delta does not fit: resourceId=%s deltaVersion=%d cause=%s"
                    .formatted(resource.getId(), delta.version(), e));
        }
    }
}
