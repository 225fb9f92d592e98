package dev.wildhearth.consensus.rejoin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The one quorum rule for elections, commits and leadership confirmation: a majority of active voters, or else one
 * voter more than a majority, which still contains a majority without any single rolled-back disk.
 */
public final class Quorum {
    /** A voter's acknowledgement of everything up to {@code position}, such as a log index. */
    public record Acknowledgement(VoterStatus status, long position) {}

    private Quorum() {}

    /** Returns whether distinct voters with {@code statuses} are a quorum of a group of {@code voterCount}. */
    public static boolean isReached(Collection<VoterStatus> statuses, int voterCount) {
        int majority = voterCount / 2 + 1;
        // A second empty disk is a known second loss, which the extra voter does not cover.
        int uncountedVoters = Math.max(0, Collections.frequency(statuses, VoterStatus.EMPTY) - 1);
        return Collections.frequency(statuses, VoterStatus.ACTIVE) >= majority
                || statuses.size() - uncountedVoters >= Math.min(majority + 1, voterCount);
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
