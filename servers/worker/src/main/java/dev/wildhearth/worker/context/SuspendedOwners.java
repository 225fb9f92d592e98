package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.MachineSuspensions;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A worker's copy of the {@link MachineSuspensions}. It is refreshed only while the worker has machines. */
public final class SuspendedOwners {
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** While the list is absent: when each owner's suspension ends, according to the ban in the owner's own record. */
    private final Long2LongMap fallbackEndMillisByOwner = new Long2LongOpenHashMap();

    private final EventLoop loop;
    private final WorldClock worldClock;
    private final ResourceReader reader;
    private @Nullable MachineSuspensions suspensions;
    private long position;
    private long nextReadNanos = Long.MIN_VALUE;

    public SuspendedOwners(EventLoop loop, WorldClock worldClock, ResourceReader reader) {
        this.worldClock = worldClock;
        this.loop = loop;
        this.reader = reader;
    }

    /** An owner counts as suspended until the list or its record has arrived, so that a restart runs no suspended machine. */
    public boolean isSuspended(long ownerId) {
        if (suspensions != null) {
            return suspensions.isSuspended(ownerId, worldClock.getMillis());
        }
        if (!fallbackEndMillisByOwner.containsKey(ownerId)) {
            readBan(ownerId);
        }
        return worldClock.getMillis() < fallbackEndMillisByOwner.get(ownerId);
    }

    /** Is called in each tick. */
    public void refreshList(boolean hasMachines) {
        if (!hasMachines) {
            suspensions = null;
            fallbackEndMillisByOwner.clear();
        } else if (loop.getMonotonicNanos() >= nextReadNanos) {
            nextReadNanos = Long.MAX_VALUE;
            reader.readResource(MachineSuspensions.RESOURCE_ID, position, false, (image, imagePosition) -> {
                suspensions = MachineSuspensions.readFrom(image.toResource());
                position = imagePosition;
                nextReadNanos = loop.getMonotonicNanos() + REFRESH_INTERVAL_NANOS;
            });
        }
    }

    /** One read suffices, because no ban can commit while the list's partition is stopped. */
    private void readBan(long ownerId) {
        fallbackEndMillisByOwner.put(ownerId, Ban.PERMANENT);
        if (ownerId >= 1 && ownerId <= ResourceId.MAX_PLAYER_ID) {
            reader.readResource(
                    ResourceId.ofPlayer(ownerId),
                    position,
                    false,
                    (image, _) -> fallbackEndMillisByOwner.replace(ownerId, (long) Ban.readFrom(image.toResource())
                            .filter(Ban::suspendsMachines)
                            .map(Ban::endWorldMillis)
                            .orElse(0L)));
        }
    }
}
