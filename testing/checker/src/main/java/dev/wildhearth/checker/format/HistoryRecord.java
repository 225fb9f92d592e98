package dev.wildhearth.checker.format;

import dev.wildhearth.codec.Tag;
import java.util.List;
import java.util.Optional;

/**
 * What the clients of one shard sent and saw. An observation that many viewers share is recorded once: its validity
 * depends only on its own fields, so checking it once checks it for all of them.
 */
public sealed interface HistoryRecord {
    /** The first record. A run needs exactly one history for each index. */
    @Tag(1)
    record Shard(int shardIndex, int shardCount) implements HistoryRecord {}

    /** Edits in the encoding of {@link EditBlockBuilder}. */
    @Tag(11)
    record EditBlock(long playerId, Permissions permissions, byte[] encodedEdits, byte[] encodedWorkerWaits)
            implements HistoryRecord {}

    /** The same, as release 0.2.0 wrote it. */
    @Tag(10)
    record EditBlockWithoutWaits(long playerId, Permissions permissions, byte[] encodedEdits)
            implements HistoryRecord {}

    /** The same, as release 0.1.0 wrote it. */
    @Tag(2)
    record ReleasedEditBlock(long playerId, byte[] encodedEdits) implements HistoryRecord {}

    /** A viewer received a lower version than it had seen before. */
    @Tag(3)
    record VersionDecrease(long playerId, long resourceId, long previousVersion, long version)
            implements HistoryRecord {}

    /** A viewer was still logged in when the history ended, and did not record its final view. */
    @Tag(4)
    record UnfinishedViewer(long playerId) implements HistoryRecord {}

    /** The most items, by type, that one edit of a plug-in's rule may create and destroy. */
    @Tag(40)
    record PluginRule(int ruleId, List<ItemLimit> creationLimits, List<ItemLimit> destructionLimits)
            implements HistoryRecord {}

    record ItemLimit(int itemType, int maxCount) {
        /** Stands for each type that has no limit of its own. */
        public static final int ANY_ITEM_TYPE = 0;
    }

    /** A statement about one resource, which is checked against that resource's stored history. */
    sealed interface Observation extends HistoryRecord {
        long resourceId();
    }

    /** A viewer received all blocks of a chunk. */
    @Tag(5)
    record SnapshotView(long resourceId, long version, int blockDigest) implements Observation {}

    /** A viewer that held {@code version - versionIncrease} received changes to {@code blockCount} distinct blocks. */
    @Tag(6)
    record DeltaView(long resourceId, long version, long versionIncrease, int blockCount, int changeDigest)
            implements Observation {}

    /** A viewer saw a container or inventory at the running sums of {@code versionIncreases}. */
    @Tag(7)
    record ContainerViews(long resourceId, int index, long[] versionIncreases, int digestSum) implements Observation {}

    /** A viewer's version of a chunk in its view after the load had stopped; empty if it never arrived. */
    @Tag(8)
    record FinalChunkView(long playerId, long resourceId, Optional<Long> version) implements Observation {}

    /** The same for the inventory or an open container. */
    @Tag(9)
    record FinalContainerView(long playerId, long resourceId, int index, Optional<Long> version)
            implements Observation {}
}
