package dev.wildhearth.worker;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import java.util.function.Consumer;

/**
 * Fences a granted resource and reads it. The read overlaps the fence, but its copy is used only after the fence is
 * committed, and only if it includes the last write before the fence. A former holder can therefore never change a
 * resource behind this worker's copy.
 */
final class ResourceLoader {
    private final Services services;
    private final Consumer<Lease> onLoaded;
    private final Consumer<Lease> onSuperseded;

    ResourceLoader(Services services, Consumer<Lease> onLoaded, Consumer<Lease> onSuperseded) {
        this.services = services;
        this.onLoaded = onLoaded;
        this.onSuperseded = onSuperseded;
    }

    void startLoading(Lease lease, FencingToken token) {
        services.commitStream().fenceResource(lease.resourceId, token);
        readMissingParts(lease);
    }

    void requestTerrain(Lease lease) {
        lease.needsTerrain = true;
        if (lease.resource != null) {
            readMissingParts(lease);
        }
    }

    void onFenced(Lease lease, long minReadPosition) {
        lease.minReadPosition = Math.max(lease.minReadPosition, minReadPosition);
        Runnable deferredRead = lease.deferredRead;
        lease.deferredRead = null;
        if (deferredRead != null) {
            deferredRead.run();
        }
    }

    private void readMissingParts(Lease lease) {
        if (!lease.isReading && (lease.resource == null || (lease.needsTerrain && !lease.hasTerrain()))) {
            lease.isReading = true;
            services.resourceReader()
                    .readResource(
                            lease.resourceId,
                            Math.max(0, lease.minReadPosition),
                            lease.needsTerrain,
                            (image, position) -> onRead(lease, image, position));
        }
    }

    private void onRead(Lease lease, ResourceImage image, long position) {
        if (lease.isAbandoned) {
            return;
        }
        if (lease.minReadPosition < 0) {
            lease.deferredRead = () -> onRead(lease, image, position);
            return;
        }
        lease.isReading = false;
        if (position < lease.minReadPosition) {
            services.metrics().staleReads.increment();
            readMissingParts(lease);
        } else if (installCopy(lease, image.toResource())) {
            readMissingParts(lease);
            onLoaded.accept(lease);
        } else {
            onSuperseded.accept(lease);
        }
    }

    /** Returns false if the copy's blocks differ from the cached chunk's, which only a later holder can have caused. */
    private static boolean installCopy(Lease lease, Resource copy) {
        if (lease.resource instanceof Chunk cached && copy instanceof Chunk stored) {
            if (cached.getBlockVersion() != stored.getBlockVersion()) {
                return false;
            }
            cached.takeBlocks(stored);
        } else {
            lease.resource = copy;
        }
        return true;
    }
}
