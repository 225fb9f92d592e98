package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceId;

/**
 * The first delta of a resource that did not fit one copy. That copy keeps the resource as it was, and skips this delta
 * and all later ones of the resource. They remain in its audit trail.
 */
public record DeltaConflict(ResourceId resourceId, long position, long storedVersion, long deltaVersion) {
    public static final Codec<DeltaConflict> CODEC = Codecs.derive(DeltaConflict.class);

    /** Returns whether the log accepted a version that the copy already had, which is the mark of a fork. */
    public boolean isSecondVersion() {
        return deltaVersion <= storedVersion;
    }

    /** Returns whether the copy skips the resource's delta with {@code version} in the record at {@code recordPosition}. */
    public boolean skipsDelta(long recordPosition, long version) {
        return recordPosition > position || (recordPosition == position && version >= deltaVersion);
    }
}
