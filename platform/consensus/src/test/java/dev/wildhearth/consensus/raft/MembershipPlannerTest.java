package dev.wildhearth.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each digit is a node. A membership is {@code voters/targetVoters/retiredVoters}, and a file {@code listed/target}. */
class MembershipPlannerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "replacement, 012/012/, 0123/013, 0123, 012/013/ 0123/013/ 013/013/2",
        "replacement in a file without retiring_nodes, 012/012/, 013/013, 0123, 012/013/ 0123/013/ 013/013/2",
        "fourth node stands by, 012/012/, 0123/0123, 0123, 012/0123/",
        "growth, 012/0123/, 01234/01234, 01234, 012/01234/ 0123/01234/ 01234/01234/",
        "shrink, 01234/01234/, 01234/012, 01234, 01234/012/ 0124/012/3 012/012/34",
        "learner is down, 012/012/, 0123/013, 012, 012/013/",
        "other learner replaces one that is down, 012/013/, 01234/0134, 0124, 012/0134/ 0124/0134/ 014/0134/2",
        "file predates the promoted voter, 0123/013/, 012/012, 0123, 013/013/2",
        "file predates the retiring mark of a replaced voter, 0123/013/, 0123/0123, 0123, 013/013/2",
        "replacement of an omitted voter retires, 01234/01234/, 12345/123, 1234, 01234/123/5 1234/123/05 123/123/045",
        "learner retires, 012/013/, 0123/012, 012, 012/012/3",
        "node retires before any leader saw it, 012/012/, 0123/012, 012, 012/012/3"
    })
    void reachesListedMembersOneVoterAtATime(
            String name, String initial, String file, String nodesKeepingUp, String expectedSteps) {
        List<Membership> expected = new ArrayList<>();
        for (String step : expectedSteps.split(" ", -1)) {
            expected.add(parseMembership(step));
        }

        assertThat(listSteps(initial, file, nodesKeepingUp)).isEqualTo(expected);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "remaining majority lags, 0123/013/, 0123/013, 02",
        "remaining majority lags in a shrink, 01234/012/, 01234/012, 034",
        "voter lags in a growth, 012/01234/, 01234/01234, 0134",
        "file predates the learner, 012/013/, 012/012, 012",
        "file predates the second learner, 012/014/, 0123/013, 0123",
        "file predates the voter, 014/014/2, 0123/013, 01234",
        "file without retiring_nodes predates the voter, 014/014/2, 013/013, 01234",
        "file predates the retirement, 013/013/2, 0123/0123, 0123",
        "file predates the retiring mark, 0123/013/, 0123/0123, 02",
        "file predates the whole replacement, 013/013/2, 012/012, 0123",
        "truncated file, 01234/01234/, 014/014, 01234",
        "four voters, 01234/01234/, 01234/0123, 01234",
        "one node, 012/012/, 3/3, 0123"
    })
    void takesNoStep(String name, String membership, String file, String nodesKeepingUp) {
        assertThat(listSteps(membership, file, nodesKeepingUp)).isEmpty();
    }

    private static List<Membership> listSteps(String initial, String file, String nodesKeepingUp) {
        String[] lists = file.split("/", -1);
        var listing = new MembershipPlanner.Listing(parseIds(lists[0]), parseIds(lists[1]));
        List<Membership> steps = new ArrayList<>(List.of(parseMembership(initial)));
        while (true) {
            Membership next =
                    MembershipPlanner.planNextStep(steps.getLast(), listing, parseIds(nodesKeepingUp)::contains);
            if (next.equals(steps.getLast())) {
                return steps.subList(1, steps.size());
            }
            steps.add(next);
        }
    }

    private static Membership parseMembership(String text) {
        String[] lists = text.split("/", -1);
        return new Membership(parseIds(lists[0]), parseIds(lists[1]), parseIds(lists[2]));
    }

    private static List<NodeId> parseIds(String digits) {
        return digits.chars()
                .mapToObj(digit -> new NodeId(Role.LOCK, digit - '0'))
                .toList();
    }
}
