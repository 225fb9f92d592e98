package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link RowStore} on RocksDB. It manages the database's life cycle and classifies its errors. */
public final class RocksRowStore implements RowStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksRowStore.class);
    private static final String PROBE_FILE_NAME = "write-probe";

    private interface Query<T> {
        T runOn(RocksDatabase database) throws RocksDBException, IOException;
    }

    private interface Command {
        void runOn(RocksDatabase database) throws RocksDBException, IOException;
    }

    private final Path databaseDirectory;
    private final Path quarantineDirectory;
    private final Path ingestionDirectory;
    private final int partitionCount;
    private final long memoryBytes;
    private final DamageLog damageLog = new DamageLog();

    /** Held exclusively to close or replace {@link #database}, since a closed native handle must not be used. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable RocksDatabase database;

    /** Whether the last write failed. Confined to the writing thread. */
    private boolean hasWriteFailed;

    /** Opens or creates the database under {@code directory}, and resets it if it is corrupt. */
    public RocksRowStore(Path directory, int partitionCount, long memoryBytes) throws IOException {
        this.partitionCount = partitionCount;
        this.memoryBytes = memoryBytes;
        databaseDirectory = directory.toAbsolutePath().resolve("rocksdb");
        DurableFiles.createDirectories(databaseDirectory);
        quarantineDirectory = databaseDirectory.resolveSibling("rocksdb-corrupt");
        ingestionDirectory = databaseDirectory.resolveSibling("ingestion");
        DurableFiles.deleteRecursively(ingestionDirectory);
        DurableFiles.createDirectories(ingestionDirectory);
        // By default the library is unpacked under a new temporary name, which every killed process would leak.
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
        try {
            database = openDatabase();
        } catch (CorruptionException e) {
            LOGGER.error("Replacing a corrupt database: directory={}", databaseDirectory, e);
            database = replaceDatabase();
        }
    }

    @Override
    public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
        return runQuery(open -> open.readValues(null, table, partitions, keys));
    }

    @Override
    public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
        return runQuery(open -> open.scanRows(null, table, partition, startKey, maxBytes));
    }

    @Override
    public void writeChanges(List<RowChange> changes) throws IOException {
        runCommand(open -> open.writeChanges(changes));
    }

    @Override
    public SortedFile createSortedFile(Table table, int partition) {
        return new RocksSortedFile(table, partition, ingestionDirectory.resolve(UUID.randomUUID() + ".sst"));
    }

    @Override
    public void ingestFile(SortedFile file) throws IOException {
        var rocksFile = (RocksSortedFile) file;
        rocksFile.finish();
        if (!rocksFile.isEmpty()) {
            runCommand(open -> open.ingestFile(rocksFile));
        }
    }

    @Override
    public void deleteRows(Table table, int partition) throws IOException {
        runCommand(open -> open.deleteRows(table, partition));
    }

    @Override
    public Snapshot createSnapshot() throws IOException {
        return new RocksSnapshot(runQuery(RocksDatabase::createSnapshot));
    }

    @Override
    public DatabaseStatistics readStatistics() throws IOException {
        return runQuery(RocksDatabase::readStatistics);
    }

    @Override
    public long getFreeDiskBytes() throws IOException {
        return Files.getFileStore(databaseDirectory).getUsableSpace();
    }

    @Override
    public List<String> listDataFiles() throws IOException {
        return runQuery(RocksDatabase::listDataFiles);
    }

    @Override
    public long verifyDataFile(String name) throws IOException {
        return runQuery(open -> open.verifyDataFile(name));
    }

    @Override
    public void repairDatabase(CorruptionException corruption) throws IOException {
        if (corruption.getRepairCount() < getRepairCount()) {
            return;
        }
        lock.writeLock().lock();
        try {
            close();
            database = replaceDatabase();
            hasWriteFailed = false;
            List<Damage> losses = IntStream.range(0, partitionCount)
                    .<Damage>mapToObj(index -> new Damage.Quarantined(index, String.valueOf(corruption.getMessage())))
                    .toList();
            damageLog.recordRepair(losses);
            writeChanges(losses.stream().map(Damage::toInsertion).toList());
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public long getRepairCount() {
        return damageLog.getRepairCount();
    }

    @Override
    public List<Damage> drainDamage() {
        return damageLog.drainDamage();
    }

    @Override
    public boolean hasQuarantine() {
        return Files.exists(quarantineDirectory);
    }

    @Override
    public void deleteQuarantine(long repairCount) throws IOException {
        if (repairCount == getRepairCount()) {
            deleteDirectory(quarantineDirectory);
        }
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            if (database != null) {
                database.close();
                database = null;
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    private RocksDatabase openDatabase() throws IOException {
        try {
            return new RocksDatabase(databaseDirectory, memoryBytes);
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    /** An existing quarantine is kept: its successor never became complete, so it holds nothing irreplaceable. */
    private RocksDatabase replaceDatabase() throws IOException {
        if (Files.exists(quarantineDirectory)) {
            deleteDirectory(databaseDirectory);
        } else {
            Files.move(databaseDirectory, quarantineDirectory);
        }
        return openDatabase();
    }

    private void runCommand(Command command) throws IOException {
        if (hasWriteFailed && getFreeDiskBytes() >= RocksOptions.getRecoveryBytes(memoryBytes)) {
            reopenDatabase();
        }
        hasWriteFailed = true;
        runQuery(open -> {
            command.runOn(open);
            return true;
        });
        hasWriteFailed = false;
    }

    /**
     * RocksDB refuses all writes after an I/O error, or a second failure on a full disk, until it is reopened. It still
     * serves reads, so it is closed only once the disk accepts a write.
     */
    private void reopenDatabase() throws IOException {
        Files.write(
                databaseDirectory.resolve(PROBE_FILE_NAME),
                new byte[1],
                StandardOpenOption.CREATE,
                StandardOpenOption.SYNC,
                StandardOpenOption.DELETE_ON_CLOSE);
        LOGGER.warn("Reopening the database after a failed write: directory={}", databaseDirectory);
        lock.writeLock().lock();
        try {
            close();
            database = openDatabase();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private <T> T runQuery(Query<T> query) throws IOException {
        lock.readLock().lock();
        try {
            if (database == null) {
                throw new IOException("database is closed: directory=" + databaseDirectory);
            }
            return query.runOn(database);
        } catch (RocksDBException e) {
            throw translateException(e);
        } finally {
            lock.readLock().unlock();
        }
    }

    private IOException translateException(RocksDBException exception) {
        String message = String.valueOf(exception.getMessage());
        Status status = exception.getStatus();
        // The Java binding has no status subcode for a missing file.
        boolean isCorrupt = (status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory");
        return isCorrupt
                ? new CorruptionException(message, exception, getRepairCount())
                : new IOException(message, exception);
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.toList().reversed()) {
                    Files.delete(path);
                }
            }
        }
    }

    private final class RocksSnapshot implements Snapshot {
        private final org.rocksdb.Snapshot snapshot;

        RocksSnapshot(org.rocksdb.Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
            return runQuery(open -> open.readValues(requireSnapshot(open), table, partitions, keys));
        }

        @Override
        public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
            return runQuery(open -> open.scanRows(requireSnapshot(open), table, partition, startKey, maxBytes));
        }

        @Override
        public void close() {
            lock.readLock().lock();
            try {
                if (database != null) {
                    database.releaseSnapshot(snapshot);
                }
            } finally {
                lock.readLock().unlock();
            }
        }

        private org.rocksdb.Snapshot requireSnapshot(RocksDatabase open) throws IOException {
            if (!open.hasSnapshot(snapshot)) {
                throw new SnapshotLostException("snapshot was released: directory=" + databaseDirectory);
            }
            return snapshot;
        }
    }
}
