package dev.wildhearth.cluster.store;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.function.Consumer;

/** Reads committed resources as a majority of their copies has them, with retries and hedging. */
public interface ResourceReader {
    /** Receives a copy that reflects exactly the log up to {@code position}. */
    interface Callback {
        void onRead(ResourceImage image, long position);
    }

    /**
     * Reads at {@code minPosition} or later. It retries until it succeeds, and never calls {@code callback} inside this call.
     *
     * @return an action that abandons the read, after which {@code callback} may or may not run
     */
    Runnable readImage(ReadProtocol.ReadResource query, long minPosition, Consumer<ReadProtocol.Image> callback);

    /** Like {@link #readImage}, for the state and all custom data, and a chunk's terrain if requested. */
    default void readResource(ResourceId resourceId, long minPosition, boolean includesTerrain, Callback callback) {
        readImage(
                new ReadProtocol.ReadResource(resourceId, includesTerrain, true),
                minPosition,
                result -> callback.onRead(result.image(), result.position()));
    }

    /** Counts the partitions of which enough copies are connected for a read. */
    default StoreReachability getReachability() {
        return StoreReachability.COMPLETE;
    }

    boolean isConnected();
}
