package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;

/** A world at one log position. All methods may block, and any thread may call them. */
public interface WorldSnapshot {
    WorldSettings world();

    long position();

    StoreAdminProtocol.ExportPage exportPage(int partition, long startKey);

    ItemCounter.Subtotal countItems(int partition);

    /** Writes the jars of the plug-ins that the world's workers run into {@code outputDirectory}. */
    void copyPlugins(Path outputDirectory);
}
