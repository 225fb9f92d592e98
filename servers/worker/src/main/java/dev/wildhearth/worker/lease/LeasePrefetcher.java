package dev.wildhearth.worker.lease;

import dev.wildhearth.world.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;

/** Loads leases and their resources into the CPU cache before the edits that use them run. */
public final class LeasePrefetcher {
    private final SessionLeases leases;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public LeasePrefetcher(SessionLeases leases) {
        this.leases = leases;
    }

    /** Each loop is short, so the misses of its iterations overlap. */
    public void prefetchLeases(LongArrayList resourceIds) {
        var foundLeases = new Lease[resourceIds.size()];
        for (int index = 0; index < foundLeases.length; index++) {
            foundLeases[index] = leases.findLease(resourceIds.getLong(index));
        }
        var resources = new ArrayList<Resource>(foundLeases.length);
        for (Lease lease : foundLeases) {
            if (lease != null && lease.resource != null) {
                resources.add(lease.resource);
            }
        }
        for (Lease lease : foundLeases) {
            prefetchSum += lease == null ? 0 : lease.prefetchFields();
        }
        prefetchSum += Resource.prefetchContents(resources);
    }
}
