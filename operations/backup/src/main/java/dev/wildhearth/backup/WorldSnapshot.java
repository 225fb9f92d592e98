package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;

/** A world at one log position. All methods may block, and any thread may call them. */
public interface WorldSnapshot {
    WorldSettings world();

    long position();

    /** Returns the log's head just after {@link #position} was assigned. */
    LogHead head();

    /** Returns this host's time just after {@link #head} was read. */
    HostTime hostTime();

    /** Returns the number of the deployment that {@link #copyPlugins} copies, or 0 if nothing was deployed. */
    long getRolloutNumber();

    /** Returns a cluster version that is at least that of every page read so far. */
    int getClusterVersion();

    StoreAdminProtocol.ExportPage exportPage(int partition, long startKey);

    ItemCounter.Subtotal countItems(int partition);

    /** Writes the jars of the plug-ins that the world's workers run into {@code outputDirectory}. */
    void copyPlugins(Path outputDirectory);
}
