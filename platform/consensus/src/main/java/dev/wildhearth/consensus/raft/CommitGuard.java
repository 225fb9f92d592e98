package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.LogRecord;
import java.util.Optional;

/**
 * Keeps a follower from replacing entries that it knows to be committed, also from before its last restart. A leader
 * can lack such an entry only after more than a minority of disks lost data, or an operator overrode the rejoin rule.
 */
record CommitGuard(RaftContext raft) {
    static String describeLoss(String details) {
        return "the leader lacks committed entries, so most disks of this group were lost or rolled back; see \"Disks and data\" in the runbook: "
                + details;
    }

    /** Returns a description of how {@code request} of the current term contradicts the committed entries, if it does. */
    Optional<String> findConflict(RaftRequest.Body request) {
        long commitIndex = raft.store().getCommitIndex();
        var committed =
                new EntryId(commitIndex, raft.core().findEntryTerm(commitIndex).orElse(0));
        boolean hasConflict = switch (request) {
            case RaftRequest.Heartbeat heartbeat ->
                committed.term() < raft.core().getTerm() && committed.index() >= heartbeat.termFirstIndex();
            case RaftRequest.Append append -> contradictsLog(append, committed);
            case RaftRequest.InstallSnapshot install ->
                contradictsLog(
                        new EntryId(
                                install.metadata().index(), install.metadata().term()),
                        committed);
            default -> false;
        };
        return hasConflict
                ? Optional.of("commitIndex=%d commitTerm=%d leaderTerm=%d"
                        .formatted(
                                committed.index(), committed.term(), raft.core().getTerm()))
                : Optional.empty();
    }

    private boolean contradictsLog(RaftRequest.Append append, EntryId committed) {
        for (LogRecord.Entry entry : append.entries()) {
            if (contradictsLog(new EntryId(entry.index(), entry.term()), committed)) {
                return true;
            }
        }
        return contradictsLog(append.previousEntry(), committed);
    }

    /** Terms never decrease along a log, which also bounds those of compacted and of later entries. */
    private boolean contradictsLog(EntryId leaderEntry, EntryId committed) {
        if (leaderEntry.index() > committed.index()) {
            return leaderEntry.term() < committed.term();
        }
        return leaderEntry.term() > committed.term()
                || raft.core().findEntryTerm(leaderEntry.index()).orElse(leaderEntry.term()) != leaderEntry.term();
    }
}
