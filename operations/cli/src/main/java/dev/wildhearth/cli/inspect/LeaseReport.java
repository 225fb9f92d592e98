package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lease's worker and fencing token, which are null if it is not held, and the waiting workers in grant order. */
record LeaseReport(
        String resource, @Nullable String holder, @Nullable Long fencingToken, List<String> waiters) {
    static LeaseReport of(ResourceId id, LockAdminProtocol.LeaseDetails lease) {
        return new LeaseReport(
                id.toString(),
                lease.holder()
                        .map(holder -> holder.session().worker().toString())
                        .orElse(null),
                lease.holder().map(holder -> holder.token().value()).orElse(null),
                lease.waiters().stream()
                        .map(waiter -> waiter.worker().toString())
                        .toList());
    }
}
