package dev.wildhearth.cluster.store;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;

/** Reads committed resources from any chunk store that is recent enough, with retries and hedging. */
public interface ResourceReader {
    /** Receives a copy that reflects exactly the log up to {@code position}. */
    interface Callback {
        void onRead(ResourceImage image, long position);
    }

    /**
     * Reads the state and custom data at {@code minPosition} or later, and a chunk's terrain if requested. It retries
     * until it succeeds, and never calls {@code callback} inside this call.
     */
    void readResource(ResourceId resourceId, long minPosition, boolean includesTerrain, Callback callback);

    /** Returns whether a connection to any chunk store is open. */
    boolean isConnected();
}
