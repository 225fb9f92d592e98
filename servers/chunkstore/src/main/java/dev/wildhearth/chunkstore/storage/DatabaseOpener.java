package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the database with a proven chain, and repairs as little as that needs: first the logs, then single table files,
 * and only if neither helps, the whole database. An error of the environment ends the attempt, and discards nothing.
 */
final class DatabaseOpener {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseOpener.class);
    private static final int PROGRESS_INTERVAL_SECONDS = 10;

    private final Path directory;
    private final int partitionCount;
    private final long memoryBytes;
    private final Manifest manifest;
    private final Quarantine quarantine;
    private final DamageLog damageLog;

    /** Whether the present attempt has repaired anything. */
    private boolean hasRepaired;

    /** Whether the database was quarantined under a running store, and its successor does not record that yet. */
    private @Nullable String quarantineCause;

    DatabaseOpener(
            Path directory,
            int partitionCount,
            long memoryBytes,
            Manifest manifest,
            Quarantine quarantine,
            DamageLog damageLog) {
        this.directory = directory;
        this.partitionCount = partitionCount;
        this.memoryBytes = memoryBytes;
        this.manifest = manifest;
        this.quarantine = quarantine;
        this.damageLog = damageLog;
    }

    /**
     * @param writeNumbers the number of each partition's last completed write, if this process had the database open
     * @param corruption the failure that causes this open, if any
     */
    RocksDatabase openDatabase(long @Nullable [] writeNumbers, @Nullable Exception corruption)
            throws RocksDBException, IOException {
        var completion = new CompletableFuture<Boolean>();
        logProgress(completion, PROGRESS_INTERVAL_SECONDS);
        hasRepaired = false;
        RocksDatabase database = null;
        try {
            quarantine.linkFiles();
            database = openOrReplace(writeNumbers, corruption);
            recordQuarantine(database);
            manifest.deleteCopies();
            manifest.updateCopy();
            if (hasRepaired) {
                quarantine.keepRemovedFiles();
            } else {
                quarantine.releaseLinks();
            }
            return database;
        } catch (RocksDBException | IOException | RuntimeException e) {
            if (database != null) {
                database.close();
            }
            throw e;
        } finally {
            completion.complete(true);
        }
    }

    private RocksDatabase openOrReplace(long @Nullable [] writeNumbers, @Nullable Exception corruption)
            throws RocksDBException, IOException {
        long[] noWrites = new long[partitionCount];
        try {
            return repairAndOpen(writeNumbers == null || quarantineCause != null ? noWrites : writeNumbers, corruption);
        } catch (RocksDBException | CorruptionException e) {
            if (e instanceof RocksDBException rocksException && !RocksErrors.isCorruption(rocksException, directory)) {
                throw e;
            }
            // A store that starts finds no copy in the new database. One that runs must be told to close its copies.
            quarantineCause = writeNumbers == null ? null : String.valueOf(e.getMessage());
            quarantine.keepDatabase();
            reportRepair("moved the whole database to the quarantine: cause=" + e.getMessage(), List.of());
            return openAndVerify(false, noWrites);
        }
    }

    private RocksDatabase repairAndOpen(long[] minWriteNumbers, @Nullable Exception corruption)
            throws RocksDBException, IOException {
        var logRepair = new LogRepair(directory, manifest, description -> reportRepair(description, List.of()));
        TableIndexCopies.deleteOrphans(directory);
        logRepair.repairManifest();
        boolean hasChain = RocksOptions.hasCurrentFormat(directory);
        logRepair.repairWriteAheadLogs(hasChain);
        if (corruption != null) {
            repairTableFiles(hasChain, corruption);
        }
        // A pass that removes no file still replaces the manifest and the logs, which can end a failure to read them.
        for (boolean hasProgress = true; ; ) {
            try {
                return openAndVerify(hasChain, minWriteNumbers);
            } catch (RocksDBException e) {
                if (!RocksErrors.isCorruption(e, directory) || !hasProgress) {
                    throw e;
                }
                hasProgress = repairTableFiles(hasChain, e);
            }
        }
    }

    private RocksDatabase openAndVerify(boolean hasChain, long[] minWriteNumbers) throws RocksDBException, IOException {
        var database = new RocksDatabase(directory, partitionCount, new RocksOptions(memoryBytes, hasChain));
        try {
            // RocksDB opens most table files only when a read needs them.
            for (TableFile file : database.listTableFiles()) {
                // A compaction may have replaced the file since the listing.
                if (!file.hasRecordedSize()
                        && database.listTableFiles().stream().anyMatch(live -> live.getNumber() == file.getNumber())) {
                    throw new RocksDBException(
                            "a table file is missing or has the wrong size: file=" + file.path(),
                            new Status(Status.Code.Corruption, Status.SubCode.None, null));
                }
            }
            List<Damage> damage = database.chain.verifyLinks(minWriteNumbers);
            if (!damage.isEmpty()) {
                reportRepair("the chain of writes is broken: firstLoss=" + damage.getFirst(), damage);
            }
            return database;
        } catch (RocksDBException | IOException | RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Returns whether it has restored or removed a file. */
    private boolean repairTableFiles(boolean hasChain, Exception corruption) throws RocksDBException, IOException {
        List<TableFile> files;
        List<Damage> damage;
        try (var database = new RocksDatabase(
                        directory, partitionCount, new RocksOptions(memoryBytes, hasChain).tolerateDamagedFiles());
                var salvage = new TableSalvage(database, directory, partitionCount)) {
            files = findDamagedFiles(database.listTableFiles(), RocksErrors.findTableFileNumbers(corruption));
            // This database may have the replaced files open. Damage in other files is found again.
            if (restoreIndexes(files)) {
                return true;
            }
            damage = salvage.salvageFiles(files);
        }
        List<String> names = files.stream().map(TableFile::getName).toList();
        reportRepair("removed table files: files=%s cause=%s".formatted(names, corruption.getMessage()), damage);
        manifest.removeFiles(files);
        return !files.isEmpty();
    }

    private boolean restoreIndexes(List<TableFile> files) throws IOException {
        boolean hasRestored = false;
        for (TableFile file : files) {
            if (TableIndexCopies.tryRestoreFile(file)) {
                reportRepair("restored the index of a table file: file=" + file.getName(), List.of());
                hasRestored = true;
            }
        }
        return hasRestored;
    }

    /** Reads all files only if the error names none. */
    private List<TableFile> findDamagedFiles(List<TableFile> files, Set<Long> suspectNumbers)
            throws RocksDBException, IOException {
        var damagedFiles = new ArrayList<TableFile>();
        for (TableFile file : files) {
            if (suspectNumbers.contains(file.getNumber())
                    || !file.hasRecordedSize()
                    || (suspectNumbers.isEmpty() && !hasValidChecksums(file))) {
                damagedFiles.add(file);
            }
        }
        return damagedFiles;
    }

    private boolean hasValidChecksums(TableFile file) throws RocksDBException {
        try {
            TableFile.verifyChecksums(file.path());
            return true;
        } catch (RocksDBException e) {
            if (RocksErrors.isCorruption(e, directory)) {
                return false;
            }
            throw e;
        }
    }

    private void recordQuarantine(RocksDatabase database) throws RocksDBException {
        if (quarantineCause != null) {
            var damage = new ArrayList<Damage>();
            for (int partition = 0; partition < partitionCount; partition++) {
                damage.add(new Damage.Quarantined(partition, quarantineCause));
            }
            database.writeChanges(damage.stream().map(Damage::toInsertion).toList());
            damageLog.recordRepair(damage);
            quarantineCause = null;
        }
    }

    private void reportRepair(String description, List<Damage> damage) {
        LOGGER.error("Repairing a corrupt database: {} lossCount={}", description, damage.size());
        hasRepaired = true;
        damageLog.recordRepair(damage);
    }

    private void logProgress(CompletableFuture<Boolean> completion, int elapsedSeconds) {
        CompletableFuture.delayedExecutor(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .execute(() -> {
                    if (!completion.isDone()) {
                        LOGGER.warn("Still opening the database: directory={} seconds={}", directory, elapsedSeconds);
                        logProgress(completion, elapsedSeconds + PROGRESS_INTERVAL_SECONDS);
                    }
                });
    }
}
