package dev.wildhearth.gateway.view;

import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Identifies the history in which a version stands for one state. An undetected rollback changes the log's incarnation. A
 * <em>decision</em> changes one partition: it is a replaced copy, a chosen branch or an accepted rollback.
 */
public final class ViewHistory {
    private final WorldSettings world;
    private final ViewSource source;
    private final long[] decisionPositions;

    /** By partition, the value of {@link #decisionCount} after its last decision. */
    private final long[] decisionNumbers;

    private long decisionCount;
    private long decisionHash;

    ViewHistory(WorldSettings world, ViewSource source) {
        this.world = world;
        this.source = source;
        decisionPositions = new long[world.partitionCount()];
        decisionNumbers = new long[world.partitionCount()];
    }

    /** Is equal on all gateways that know the same decisions. */
    public long getDecisionHash() {
        return decisionHash;
    }

    public long getRollbackPosition() {
        return source.getLogHistory().rollbackPosition();
    }

    /** Hashes the history of a client that has seen {@code position}, and the decisions of {@code seenDecisionHash}. */
    public int computeHash(long position, long seenDecisionHash) {
        long incarnation =
                QualifiedPosition.findIncarnation(source.getLogHistory().incarnationStarts(), position);
        return Long.hashCode(HashCommon.murmurHash3(incarnation + seenDecisionHash));
    }

    public boolean matchesHash(long position, int historyHash) {
        return source.knowsLogHistoryAt(position) && historyHash == computeHash(position, decisionHash);
    }

    long getDecisionCount() {
        return decisionCount;
    }

    boolean hasDecisionAfter(ResourceId resourceId, long seenDecisionCount) {
        return decisionNumbers[world.getPartition(resourceId)] > seenDecisionCount;
    }

    void recordDecision(int partition, long position) {
        decisionHash += position - decisionPositions[partition];
        decisionPositions[partition] = position;
        decisionNumbers[partition] = ++decisionCount;
    }
}
