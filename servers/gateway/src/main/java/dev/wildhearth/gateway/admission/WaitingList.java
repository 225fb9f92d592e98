package dev.wildhearth.gateway.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Players in the order of their first arrival, each with one element. One who leaves and returns soon keeps that order. */
final class WaitingList<T> {
    private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

    /** About 15 MB. */
    private static final int MAX_ABSENT_COUNT = 1 << 18;

    private record Absence(long arrivalNumber, long startNanos) {}

    private final TreeMap<Long, T> elementsByArrival = new TreeMap<>();
    private final Long2ObjectMap<Long> arrivalsByPlayer = new Long2ObjectOpenHashMap<>();

    /** In the order of {@code startNanos}. */
    private final Long2ObjectLinkedOpenHashMap<Absence> absencesByPlayer = new Long2ObjectLinkedOpenHashMap<>();

    private long lastArrivalNumber;

    /** Negative, and so ahead of all arrivals. */
    private long lastPriorityNumber = Long.MIN_VALUE;

    int getSize() {
        return elementsByArrival.size();
    }

    Collection<T> getElements() {
        return elementsByArrival.values();
    }

    T getFirst() {
        return elementsByArrival.firstEntry().getValue();
    }

    T getLast() {
        return elementsByArrival.lastEntry().getValue();
    }

    @Nullable
    T findElement(long playerId) {
        Long arrivalNumber = arrivalsByPlayer.get(playerId);
        return arrivalNumber == null ? null : elementsByArrival.get(arrivalNumber);
    }

    /** The player must have no element. */
    void addElement(long playerId, T element, long nowNanos) {
        Absence absence = absencesByPlayer.remove(playerId);
        Long arrivalNumber = absence == null || nowNanos - absence.startNanos() > RETENTION_NANOS
                ? ++lastArrivalNumber
                : absence.arrivalNumber();
        arrivalsByPlayer.put(playerId, arrivalNumber);
        elementsByArrival.put(arrivalNumber, element);
    }

    /** Removes the player's element, and retains the order until {@link #forgetPlayer}. */
    void removeElement(long playerId, long nowNanos) {
        Long arrivalNumber = arrivalsByPlayer.remove(playerId);
        elementsByArrival.remove(arrivalNumber);
        recordAbsence(playerId, arrivalNumber, nowNanos);
    }

    /** Puts the player's next arrival ahead of all others, apart from those that were given priority earlier. */
    void givePriority(long playerId, long nowNanos) {
        if (!arrivalsByPlayer.containsKey(playerId)) {
            recordAbsence(playerId, ++lastPriorityNumber, nowNanos);
        }
    }

    void forgetPlayer(long playerId) {
        absencesByPlayer.remove(playerId);
    }

    private void recordAbsence(long playerId, long arrivalNumber, long nowNanos) {
        absencesByPlayer.putAndMoveToLast(playerId, new Absence(arrivalNumber, nowNanos));
        while (absencesByPlayer.size() > MAX_ABSENT_COUNT
                || nowNanos
                                - absencesByPlayer
                                        .get(absencesByPlayer.firstLongKey())
                                        .startNanos()
                        > RETENTION_NANOS) {
            absencesByPlayer.removeFirst();
        }
    }
}
