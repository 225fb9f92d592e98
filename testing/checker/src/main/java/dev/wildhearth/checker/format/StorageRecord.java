package dev.wildhearth.checker.format;

import dev.wildhearth.codec.Tag;
import java.util.List;

/** What one replica of one partition holds: its audit trail in position order, followed by its export. */
public sealed interface StorageRecord {
    /**
     * The edit behind a delta.
     *
     * @param playerId 0 for a machine step
     * @param sequenceNumber 0 for a login or logout; for a machine step, unique at {@code position}
     * @param deltaCount number of resources that the edit changed
     */
    record Commit(long position, long playerId, long sequenceNumber, int ruleId, int deltaCount) {}

    /** One edit's change to one resource. Only the replica with the longest trail is stored with its deltas. */
    @Tag(1)
    record Delta(Commit commit, long resourceId, long version, long token, List<Write> writes)
            implements StorageRecord {}

    /** Precedes the deltas of {@code position}. Their worker closed their batch at {@code closeMillis}, by its clock. */
    @Tag(4)
    record BatchTime(long position, long closeMillis) implements StorageRecord {}

    /** The digest of the trail from {@code startPosition}, a multiple of {@link #POSITION_COUNT}, if not empty. */
    @Tag(2)
    record TrailDigest(long startPosition, long digest) implements StorageRecord {
        public static final int POSITION_COUNT = 256;
    }

    /**
     * A resource at the position of the export.
     *
     * @param blockVersion the version of the last delta that wrote a block
     * @param blockDigest 0 for a player, and for a chunk that stores neither terrain nor a block
     * @param terrain in an initial export only; empty for generated terrain
     * @param contents writes that rebuild the resource; in a final export, {@code blockDigest} replaces block writes
     */
    @Tag(3)
    record ResourceState(
            long resourceId,
            long version,
            long blockVersion,
            int blockDigest,
            long lastSequenceNumber,
            byte[] terrain,
            List<Write> contents)
            implements StorageRecord {}
}
