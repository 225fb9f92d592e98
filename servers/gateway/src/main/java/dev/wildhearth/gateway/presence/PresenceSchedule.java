package dev.wildhearth.gateway.presence;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records in bit sets which players need work in a round, so that the round reads no object of any other player. */
final class PresenceSchedule {
    /** By slot. */
    private final List<@Nullable PlayerPresence> players = new ArrayList<>();

    private final IntArrayList unusedSlots = new IntArrayList();

    /** The players whose location others have yet to learn. */
    private final BitSet movedSlots = new BitSet();

    /** The players whose next frame gets an update of nearby players. */
    private final BitSet dueSlots = new BitSet();

    private int roundParity;

    int addPlayer(PlayerPresence player) {
        if (unusedSlots.isEmpty()) {
            unusedSlots.add(players.size());
            players.add(null);
        }
        int slot = unusedSlots.popInt();
        players.set(slot, player);
        dueSlots.clear(slot);
        return slot;
    }

    void removePlayer(int slot) {
        players.set(slot, null);
        unusedSlots.add(slot);
    }

    void markMoved(int slot) {
        movedSlots.set(slot);
    }

    boolean isUpdateDue(int slot) {
        return dueSlots.get(slot);
    }

    void finishUpdate(int slot) {
        dueSlots.clear(slot);
    }

    /** Returns the players that were marked as moved since the last call. */
    List<PlayerPresence> takeMovedPlayers() {
        List<PlayerPresence> movedPlayers = movedSlots.stream()
                .mapToObj(players::get)
                .filter(Objects::nonNull)
                .toList();
        movedSlots.clear();
        return movedPlayers;
    }

    /**
     * Makes an update due for half of the players. It then has one round in which to share the socket write of a reply
     * or delta. Returns the players of the other half who have had no such write.
     */
    List<PlayerPresence> startRound() {
        roundParity ^= 1;
        var overduePlayers = new ArrayList<PlayerPresence>();
        for (int slot = 0; slot < players.size(); slot++) {
            if (slot % 2 == roundParity) {
                dueSlots.set(slot);
            } else if (dueSlots.get(slot) && players.get(slot) != null) {
                overduePlayers.add(requireNonNull(players.get(slot)));
            }
        }
        return overduePlayers;
    }
}
