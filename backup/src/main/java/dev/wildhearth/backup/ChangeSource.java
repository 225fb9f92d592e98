package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;

/** A running world, as a continuous backup reads it. All methods may block, and any thread may call them. */
public interface ChangeSource {
    WorldSettings getWorld();

    /** Returns a position that includes every edit that was saved before this call. */
    long fetchPosition();

    /** The page's {@code trimmedPosition} exceeds the request's {@code afterPosition} only if no copy has the changes. */
    StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request);

    /** Writes a full backup, or continues an interrupted one. */
    Manifest writeFullBackup(Path directory) throws IOException;

    /** Returns the number of concurrent requests that keeps all stores busy. */
    int getThreadCount();
}
