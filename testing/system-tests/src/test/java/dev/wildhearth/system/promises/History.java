package dev.wildhearth.system.promises;

import dev.wildhearth.client.Action;
import dev.wildhearth.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What the clients sent and received. Times are Unix milliseconds of the clients' machine. */
record History(
        List<Request> requests,
        List<Reply> replies,
        List<Login> logins,
        List<Observation> observations,
        List<MarkerObservation> markerObservations) {
    enum Kind {
        CHEST,
        CONVEYOR_CHEST,
        CHUNK,
        PLAYER
    }

    /** A versioned object that clients see. {@code index} is a site index, a chunk index or a player id. */
    record Holder(Kind kind, int index) {}

    /** One item in one holder. {@code id} is a unique item's id, a block's or a crater shell's index, or 0. */
    record Account(Holder holder, int type, long id) {
        Account {
            holder = Conveyors.getBalanceHolder(holder);
        }
    }

    /**
     * An action, and its changes to balances if it is saved.
     *
     * @param isPrivate whether only this player changes these accounts, so that the order of edits decides the outcome
     */
    record Operation(Action action, Map<Account, Long> changes, boolean isPrivate) {}

    record EditId(int playerId, long sequenceNumber) {}

    record Request(int clientIndex, EditId id, Operation operation, long timeMillis) {}

    /** A final outcome. A resent edit has several replies. */
    record Reply(int clientIndex, EditId id, Outcome outcome, String reason, long timeMillis) {}

    /** The first {@code Welcome} of a client that was created at {@code startMillis}. */
    record Login(int clientIndex, int playerId, long lastSequenceNumber, long startMillis) {}

    /** A client's copy after a snapshot, a change or a confirmation. */
    record Observation(int clientIndex, Holder holder, long version, long contentHash, long timeMillis) {}

    /** The first time that a client saw a marker: a block that one edit places and none removes. */
    record MarkerObservation(Account marker, boolean isSnapshot, long timeMillis) {}

    record Interval(long startMillis, long endMillis) {}

    /** The world as new clients see it while no edit is outstanding. */
    record WorldState(Map<Account, Long> balances, Map<Integer, Long> lastSequenceNumbers) {
        boolean containsEdit(EditId id) {
            return id.sequenceNumber() <= lastSequenceNumbers.getOrDefault(id.playerId(), 0L);
        }
    }

    History() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    History createCopy() {
        return new History(
                new ArrayList<>(requests),
                new ArrayList<>(replies),
                new ArrayList<>(logins),
                new ArrayList<>(observations),
                new ArrayList<>(markerObservations));
    }
}
