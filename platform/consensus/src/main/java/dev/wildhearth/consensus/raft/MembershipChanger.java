package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.NodeId;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the steps of {@link MembershipPlanner} on the leader, which never removes itself but hands over. */
record MembershipChanger(
        RaftContext raft, FollowerSet followers, LeadershipTransfer transfer, Consumer<Membership> appendMembership) {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);

    /** Raft allows one change at a time, and only after an entry of the current term has committed. */
    void takeNextStep(long termFirstIndex, boolean isLeaderKeepingUp) {
        RaftCore core = raft.core();
        if (core.getCommitIndex() < termFirstIndex || !core.isMembershipCommitted()) {
            return;
        }
        NodeId leaderId = raft.node().nodeId();
        Membership current = core.getCommittedMembership();
        Membership next = MembershipPlanner.planNextStep(
                current,
                raft.readListing(),
                member -> member.equals(leaderId) ? isLeaderKeepingUp : isFollowerKeepingUp(member));
        if (!next.voters().contains(leaderId)) {
            transfer.startAttemptIfDue("the leader is retiring");
        } else if (!next.equals(current)) {
            LOGGER.info(
                    "Changing membership: voters={} targetVoters={} retiredVoters={}",
                    next.voters(),
                    next.targetVoters(),
                    next.retiredVoters());
            appendMembership.accept(next);
        } else if (!raft.getListedReplicas().contains(leaderId)) {
            transfer.startAttemptIfDue("the cluster file does not list the leader, so new clients cannot reach it");
        }
    }

    /** Storing the previous step shows that a disk works, even in a group that is otherwise idle. */
    private boolean isFollowerKeepingUp(NodeId member) {
        return followers
                .findFollower(member)
                .filter(follower -> follower.isKeepingUp()
                        && follower.getMatchIndex() >= raft.core().getCommittedMembershipIndex())
                .isPresent();
    }
}
