package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EvidenceWriter;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.StorageRecord.TrailDigest;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceImage;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Writes one replica's evidence file. One thread supplies the input. Conversion and compression run in order on an
 * executor, one batch at a time, while the next batch is received.
 */
final class ReplicaWriter {
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    private final EvidenceWriter<StorageRecord> writer;
    private final TaskBatcher tasks;

    // Only tasks use the remaining fields.
    private long digestStartPosition;
    private long trailDigest;
    private long deltaCount;

    ReplicaWriter(Path file, Executor executor) {
        writer = new EvidenceWriter<>(file, StorageRecord.class);
        tasks = new TaskBatcher(executor, MAX_QUEUED_BYTES);
    }

    void addAuditRecord(AuditRecord record, boolean withDeltas) {
        tasks.addTask(record.deltas().length, () -> {
            long startPosition = record.position() - record.position() % TrailDigest.POSITION_COUNT;
            if (startPosition != digestStartPosition) {
                writeTrailDigest();
                digestStartPosition = startPosition;
            }
            trailDigest = BlockDigester.hashBytes(
                    Digests.combineHash(trailDigest, record.position()), ByteBuffer.wrap(record.deltas()));
            if (withDeltas) {
                writer.appendRecord(new StorageRecord.BatchTime(record.position(), record.wallClockMillis()));
            }
            for (ResourceDelta delta : withDeltas ? record.decodeDeltas() : List.<ResourceDelta>of()) {
                writer.appendRecord(StorageConverter.convertDelta(record.position(), delta));
                deltaCount++;
            }
        });
    }

    void addImage(ResourceImage image, Function<ResourceImage, StorageRecord> converter) {
        tasks.addTask(
                image.state().length + image.terrain().length + image.customData().length,
                () -> writer.appendRecord(converter.apply(image)));
    }

    /** Completes the file, and returns the number of deltas in it. */
    CompletableFuture<Long> closeFile() {
        tasks.addTask(0, this::writeTrailDigest);
        return tasks.submitBatch().whenComplete((_, _) -> writer.close()).thenApply(_ -> deltaCount);
    }

    private void writeTrailDigest() {
        if (trailDigest != 0) {
            writer.appendRecord(new TrailDigest(digestStartPosition, trailDigest));
            trailDigest = 0;
        }
    }
}
