package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.MachineSuspensions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A worker's copy of the {@link MachineSuspensions}. It is refreshed only while the worker has machines. */
public final class SuspendedOwners {
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final EventLoop loop;
    private final ResourceReader reader;
    private @Nullable MachineSuspensions suspensions;
    private long position;
    private long nextReadNanos = Long.MIN_VALUE;

    public SuspendedOwners(EventLoop loop, ResourceReader reader) {
        this.loop = loop;
        this.reader = reader;
    }

    /** Every owner counts as suspended until the list has arrived, so that a restart runs no suspended machine. */
    public boolean isSuspended(long ownerId) {
        return suspensions == null || suspensions.isSuspended(ownerId, loop.getWallClockMillis());
    }

    /** Is called in each tick. */
    public void refreshList(boolean hasMachines) {
        if (!hasMachines) {
            suspensions = null;
        } else if (loop.getMonotonicNanos() >= nextReadNanos) {
            nextReadNanos = Long.MAX_VALUE;
            reader.readResource(MachineSuspensions.RESOURCE_ID, position, false, (image, imagePosition) -> {
                suspensions = MachineSuspensions.readFrom(image.toResource());
                position = imagePosition;
                nextReadNanos = loop.getMonotonicNanos() + REFRESH_INTERVAL_NANOS;
            });
        }
    }
}
