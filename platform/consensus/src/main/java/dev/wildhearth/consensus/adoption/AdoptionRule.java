package dev.wildhearth.consensus.adoption;

import dev.wildhearth.consensus.storage.AnonymousLog;
import dev.wildhearth.consensus.storage.EntryDigest;
import dev.wildhearth.runtime.NodeId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides whether a log that names no world belongs to this one. Two logs of one group agree on every entry that has
 * the same index and term. Logs of two worlds do not, since each term begins with a random nonce.
 */
final class AdoptionRule {
    enum Decision {
        UNDECIDED,
        /** The log shares entries with an identified replica, or with a majority. */
        ADOPT,
        /** The log is behind a majority and shares no committed index with it, so it has nothing that they need. */
        SET_ASIDE,
        REFUSE
    }

    private enum Relation {
        /** Some entries match, and none conflicts. */
        RELATED,
        /** Entries with the same index and term differ. */
        CONFLICTING,
        /** The peer's log ends later, and has compacted all that this one may have committed. */
        PEER_IS_AHEAD,
        UNRELATED,
        PEER_IS_EMPTY
    }

    private record Comparison(boolean isIdentified, Relation relation) {}

    private final NavigableMap<Long, EntryDigest> digestsByIndex = new TreeMap<>();
    private final Map<NodeId, Comparison> comparisons = new TreeMap<>();
    private final long lastIndex;
    /** Of the listed replicas, one of which may be a learner. */
    private final int listedMajority;
    /** Of the log's own voters too. They alone could be those of a smaller foreign group. */
    private final int majority;

    AdoptionRule(AnonymousLog log, int listedCount) {
        log.getDigests().forEach(digest -> digestsByIndex.put(digest.index(), digest));
        // The first entry is the same in every world.
        digestsByIndex.remove(1L);
        lastIndex = log.getLastIndex();
        listedMajority = (listedCount - 1) / 2 + 1;
        majority = Math.max(log.getVoters().size() / 2 + 1, listedMajority);
    }

    void recordSummary(NodeId peer, LogSummary summary) {
        comparisons.put(peer, new Comparison(summary.isIdentified(), compareLogs(summary)));
    }

    Decision makeDecision() {
        if (countIdentifiedPeers(relation -> relation == Relation.CONFLICTING) > 0) {
            return Decision.REFUSE;
        }
        long relatedCount = comparisons.values().stream()
                .filter(comparison -> comparison.relation() == Relation.RELATED)
                .count();
        if (relatedCount + 1 >= majority || countIdentifiedPeers(relation -> relation == Relation.RELATED) > 0) {
            return Decision.ADOPT;
        }
        if (countIdentifiedPeers(relation -> relation != Relation.PEER_IS_EMPTY) < listedMajority) {
            return Decision.UNDECIDED;
        }
        return countIdentifiedPeers(relation -> relation == Relation.UNRELATED) > 0
                ? Decision.REFUSE
                : Decision.SET_ASIDE;
    }

    String describePeers() {
        Map<NodeId, Relation> relations = new TreeMap<>();
        comparisons.forEach((peer, comparison) -> relations.put(peer, comparison.relation()));
        return relations.toString();
    }

    private long countIdentifiedPeers(Predicate<Relation> condition) {
        return comparisons.values().stream()
                .filter(comparison -> comparison.isIdentified() && condition.test(comparison.relation()))
                .count();
    }

    private Relation compareLogs(LogSummary summary) {
        boolean hasMatch = false;
        boolean hasOverlap = false;
        long peerLastIndex = 0;
        // Only then can the entries that both logs share precede those that the peer still has.
        boolean hasPeerCompactedMore =
                summary.digests().stream().allMatch(remote -> digestsByIndex.lowerKey(remote.index()) != null);
        for (EntryDigest remote : summary.digests()) {
            peerLastIndex = Math.max(peerLastIndex, remote.index());
            EntryDigest local = digestsByIndex.get(remote.index());
            // A deposed leader's log ends with uncommitted entries, which its peers have replaced in a later term.
            hasOverlap |= local != null && !(hasPeerCompactedMore && local.term() < remote.term());
            if (local != null && local.term() == remote.term()) {
                if (local.checksum() != remote.checksum()) {
                    return Relation.CONFLICTING;
                }
                hasMatch = true;
            }
        }
        if (hasMatch) {
            return Relation.RELATED;
        }
        if (peerLastIndex == 0) {
            return Relation.PEER_IS_EMPTY;
        }
        return hasOverlap || peerLastIndex < lastIndex ? Relation.UNRELATED : Relation.PEER_IS_AHEAD;
    }
}
