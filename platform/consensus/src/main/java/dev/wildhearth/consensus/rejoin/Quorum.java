package dev.wildhearth.consensus.rejoin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The one quorum rule for elections, commits and leadership confirmation: the voters must still be a majority, or
 * the whole group, if any minority of the group has lost or rolled back its disks. Only active voters are known to have
 * lost nothing, and a majority plus the largest minority is the whole group, so a quorum is a majority of active voters
 * or else every voter.
 */
public final class Quorum {
    /** A voter's acknowledgement of everything up to {@code position}, such as a log index. */
    public record Acknowledgement(VoterStatus status, long position) {}

    private Quorum() {}

    /** Returns whether distinct voters with {@code statuses} are a quorum of a group of {@code voterCount}. */
    public static boolean isReached(Collection<VoterStatus> statuses, int voterCount) {
        // More empty disks than a minority are known to exceed the tolerated loss.
        return Collections.frequency(statuses, VoterStatus.ACTIVE) > voterCount / 2
                || (statuses.size() == voterCount
                        && Collections.frequency(statuses, VoterStatus.EMPTY) <= (voterCount - 1) / 2);
    }

    /** Returns the highest position that a quorum has acknowledged, given one element for each voter of the group. */
    public static long findPosition(List<Acknowledgement> acknowledgements) {
        List<Acknowledgement> ascending = new ArrayList<>(acknowledgements);
        ascending.sort(Comparator.comparingLong(Acknowledgement::position));
        List<VoterStatus> statuses = new ArrayList<>();
        for (Acknowledgement acknowledgement : ascending.reversed()) {
            statuses.add(acknowledgement.status());
            if (isReached(statuses, acknowledgements.size())) {
                return acknowledgement.position();
            }
        }
        return 0;
    }
}
