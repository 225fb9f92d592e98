package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.world.WorldSettings;

/** The snapshots that the stores of a running cluster keep at a marker. */
public record MarkerSnapshot(AdminSession session, long position) implements WorldSnapshot {
    /** The result includes every edit that was saved before this call. */
    public static MarkerSnapshot capture(Cluster cluster) {
        AdminSession session = AdminSession.open(cluster);
        return new MarkerSnapshot(session, session.holdMarker());
    }

    @Override
    public WorldSettings world() {
        return session.getWorld();
    }

    @Override
    public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
        return session.exportPage(partition, position, startKey);
    }

    @Override
    public ItemCounter.Subtotal countItems(int partition) {
        return session.countItems(partition, position);
    }
}
