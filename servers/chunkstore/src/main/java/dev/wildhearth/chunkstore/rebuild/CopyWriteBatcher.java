package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.SortedFile;
import dev.wildhearth.chunkstore.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Group commit for all running {@link PartitionCopy} instances, since an ingestion takes five syncs however many files it has.
 * A batch ingests its files before it writes its rows, so a header never precedes the files of its copy.
 */
final class CopyWriteBatcher {
    private record Write(List<SortedFile> files, List<RowChange> changes, BooleanSupplier isCurrent, Runnable onDone) {}

    private final Storage storage;
    private final List<Write> pendingWrites = new ArrayList<>();
    private boolean isWriting;

    CopyWriteBatcher(Storage storage) {
        this.storage = storage;
    }

    /**
     * Ingests and closes the finished {@code file}. A write is dropped if {@code isCurrent} is false when its batch is submitted,
     * because it could otherwise follow the deletion of a cancelled copy.
     */
    void submitFile(SortedFile file, BooleanSupplier isCurrent) {
        submitWrite(new Write(List.of(file), List.of(), isCurrent, () -> storage.closeFile(file, () -> {})));
    }

    /** Runs {@code onDone} once {@code changes} and all earlier writes are durable or dropped. */
    void submitChanges(List<RowChange> changes, BooleanSupplier isCurrent, Runnable onDone) {
        submitWrite(new Write(List.of(), changes, isCurrent, onDone));
    }

    private void submitWrite(Write write) {
        pendingWrites.add(write);
        startBatch();
    }

    private void startBatch() {
        if (isWriting || pendingWrites.isEmpty()) {
            return;
        }
        isWriting = true;
        List<Write> batch = List.copyOf(pendingWrites);
        pendingWrites.clear();
        var files = new ArrayList<SortedFile>();
        var changes = new ArrayList<RowChange>();
        for (Write write : batch) {
            if (write.isCurrent().getAsBoolean()) {
                files.addAll(write.files());
                changes.addAll(write.changes());
            }
        }
        storage.submitCommand(
                rows -> {
                    rows.ingestCopiedFiles(files);
                    if (!changes.isEmpty()) {
                        rows.writeChanges(changes);
                    }
                },
                () -> {
                    batch.forEach(write -> write.onDone().run());
                    isWriting = false;
                    startBatch();
                });
    }
}
