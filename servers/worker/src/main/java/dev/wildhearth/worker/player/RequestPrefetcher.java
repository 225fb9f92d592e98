package dev.wildhearth.worker.player;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.lease.LeasePrefetcher;
import dev.wildhearth.worker.lease.SessionLeases;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Loads requests, their leases and their resources into the CPU cache before they run. */
final class RequestPrefetcher {
    private final LeasePrefetcher leasePrefetcher;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    RequestPrefetcher(SessionLeases leases) {
        leasePrefetcher = new LeasePrefetcher(leases);
    }

    /** Each loop is short, so the misses of its iterations overlap. */
    void prefetchTasks(List<PlayerTask> tasks) {
        for (PlayerTask task : tasks) {
            prefetchSum += task instanceof ActionTask actionTask ? actionTask.action.prefetchRequest() : 0;
        }
        var resourceIds = new LongArrayList(4 * tasks.size());
        for (PlayerTask task : tasks) {
            // A hot area's chunks are in the CPU cache already.
            if (task.isInHotArea() || (task instanceof ActionTask edit && !edit.action.mayGetResourcesEarly())) {
                continue;
            }
            ResourceSet resources = task.getResources();
            for (int index = 0; index < resources.size(); index++) {
                resourceIds.add(resources.getResourceId(index).value());
            }
        }
        leasePrefetcher.prefetchLeases(resourceIds);
    }
}
