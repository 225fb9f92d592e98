package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.audit.AuditRetention;
import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.partition.StoreContext;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Applies the retention to all partitions' trails once per flush interval, and frees the files of deleted records. */
final class AuditTrimmer {
    private final StoreContext context;
    private final AuditRetention retention;
    private boolean isLimitingFiles;

    /** The monotonic time up to which the trails' clocks have advanced. */
    private long countedUntilNanos;

    AuditTrimmer(StoreContext context) {
        this.context = context;
        retention = new AuditRetention(
                context.settings().auditBytes(), context.settings().auditRetention());
    }

    void start() {
        countedUntilNanos = context.getLoop().getMonotonicNanos();
        limitFiles();
        context.getLoop().scheduleRepeating(context.settings().flushInterval(), () -> {
            trimTrails();
            limitFiles();
        });
    }

    private void trimTrails() {
        List<AuditTrail> trails = context.partitions().getAll().stream()
                .map(partition -> partition.auditTrail)
                .toList();
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(context.getLoop().getMonotonicNanos() - countedUntilNanos);
        countedUntilNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        trails.forEach(trail -> trail.advanceClock(elapsedMillis));
        retention.trimTrails(trails);
    }

    private void limitFiles() {
        if (!isLimitingFiles) {
            isLimitingFiles = true;
            context.storage()
                    .submitCommand(rows -> rows.limitAuditFiles(retention.maxBytes()), () -> isLimitingFiles = false);
        }
    }
}
