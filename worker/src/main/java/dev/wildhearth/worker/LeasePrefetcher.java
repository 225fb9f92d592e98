package dev.wildhearth.worker;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Resource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Loads requests, their leases and their resources into the CPU cache before they run. */
final class LeasePrefetcher {
    private final LeaseTable leases;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    LeasePrefetcher(LeaseTable leases) {
        this.leases = leases;
    }

    /** Each loop is short, so the misses of its iterations overlap. */
    void prefetchLeases(List<PlayerTask> edits) {
        for (PlayerTask edit : edits) {
            prefetchSum += edit.prefetchRequest();
        }
        var resourceIds = new LongArrayList(4 * edits.size());
        for (PlayerTask edit : edits) {
            // A crowd's chunks are in the CPU cache already.
            if (edit.isInHotArea()) {
                continue;
            }
            ResourceSet resources = edit.getResources();
            for (int index = 0; index < resources.size(); index++) {
                resourceIds.add(resources.getResourceId(index).value());
            }
        }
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
