package dev.wildhearth.worker.scheduling;

import dev.wildhearth.worker.lease.Lease;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The edits to resume when a lease is granted, loaded or released. An edit waits for at most one lease. */
final class LeaseWaiters {
    private final Map<Lease, Set<PendingEdit>> editsByLease = new HashMap<>();

    boolean hasWaiters(Lease lease) {
        return editsByLease.containsKey(lease);
    }

    Set<PendingEdit> getWaiters(Lease lease) {
        return editsByLease.getOrDefault(lease, Set.of());
    }

    void addWaiter(PendingEdit edit, Lease lease) {
        edit.awaitedLease = lease;
        editsByLease.computeIfAbsent(lease, _ -> new LinkedHashSet<>(2)).add(edit);
    }

    void removeWaiter(PendingEdit edit) {
        if (edit.awaitedLease != null) {
            editsByLease.computeIfPresent(edit.awaitedLease, (_, edits) -> {
                edits.remove(edit);
                return edits.isEmpty() ? null : edits;
            });
            edit.awaitedLease = null;
        }
    }

    /** Removes and returns the waiters of {@code lease}, oldest first. */
    Set<PendingEdit> takeWaiters(Lease lease) {
        Set<PendingEdit> edits = getWaiters(lease);
        editsByLease.remove(lease);
        edits.forEach(edit -> edit.awaitedLease = null);
        return edits;
    }
}
