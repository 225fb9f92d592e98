package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.audit.AuditRetention;
import dev.wildhearth.chunkstore.partition.StoreContext;

/** Applies the retention to all partitions' trails once per flush interval, and frees the files of deleted records. */
final class AuditTrimmer {
    private final StoreContext context;
    private final AuditRetention retention;
    private boolean isLimitingFiles;

    AuditTrimmer(StoreContext context) {
        this.context = context;
        retention = new AuditRetention(
                context.settings().auditBytes(), context.settings().auditRetention());
    }

    void start() {
        limitFiles();
        context.getLoop().scheduleRepeating(context.settings().flushInterval(), () -> {
            retention.trimTrails(
                    context.partitions().getAll().stream()
                            .map(partition -> partition.auditTrail)
                            .toList(),
                    context.getLoop().getWallClockMillis());
            limitFiles();
        });
    }

    private void limitFiles() {
        if (!isLimitingFiles) {
            isLimitingFiles = true;
            context.storage()
                    .submitCommand(rows -> rows.limitAuditFiles(retention.maxBytes()), () -> isLimitingFiles = false);
        }
    }
}
