package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link RowStore} on RocksDB. It manages the database's life cycle and classifies its errors. */
public final class RocksRowStore implements RowStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksRowStore.class);
    private static final String WRITE_TEST_FILE_NAME = "write-probe";

    private interface Query<T> {
        T runOn(RocksDatabase database) throws RocksDBException, IOException;
    }

    private interface Command {
        void runOn(RocksDatabase database) throws RocksDBException, IOException;
    }

    private final NativeDirectory dataDirectory;

    /** Repairs change files before RocksDB takes its own lock. */
    private final FileChannel lockFile;

    private final Path databaseDirectory;
    private final Path ingestionDirectory;
    private final long memoryBytes;
    private final DamageLog damageLog = new DamageLog();
    private final Manifest manifest;
    private final Quarantine quarantine;
    private final DatabaseOpener opener;

    /** Held exclusively to close or replace {@link #database}, since a closed native handle must not be used. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable RocksDatabase database;

    // The remaining fields are confined to the writing thread.

    /** What a reopened database must contain: the number of each partition's last write before the close. */
    private long @Nullable [] writeNumbers;

    private boolean hasWriteFailed;
    private boolean isClosed;

    /** Opens or creates the database under {@code directory}, proves its continuity, and repairs what is damaged. */
    public RocksRowStore(Path directory, int partitionCount, long memoryBytes) throws IOException {
        this.memoryBytes = memoryBytes;
        DurableFiles.createDirectories(directory);
        // By default the library is unpacked under a new temporary name, which every killed process would leak.
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
        dataDirectory = NativeDirectory.openDirectory(directory.toAbsolutePath());
        databaseDirectory = dataDirectory.path().resolve(ClosedDatabase.DIRECTORY_NAME);
        ingestionDirectory = dataDirectory.path().resolve("ingestion");
        manifest = new Manifest(databaseDirectory);
        quarantine = new Quarantine(databaseDirectory);
        opener = new DatabaseOpener(databaseDirectory, partitionCount, memoryBytes, manifest, quarantine, damageLog);
        DurableFiles.createDirectories(databaseDirectory);
        lockFile = FileChannel.open(
                directory.resolve("rocksdb.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            DurableFiles.deleteRecursively(ingestionDirectory);
            DurableFiles.createDirectories(ingestionDirectory);
            reopenDatabase(null);
        } catch (OverlappingFileLockException e) {
            close();
            throw new IOException("the database is already open: directory=" + directory, e);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
        return runOnRows(table, partitions, open -> open.readValues(null, table, partitions, keys));
    }

    @Override
    public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
        return runOnRows(
                table, new int[] {partition}, open -> open.scanRows(null, table, partition, startKey, maxBytes));
    }

    @Override
    public List<Row> scanChecksums(Table table, int partition, long startKey, int maxBytes) throws IOException {
        return runOnRows(
                table, new int[] {partition}, open -> open.scanChecksums(null, table, partition, startKey, maxBytes));
    }

    @Override
    public void writeChanges(List<RowChange> changes) throws IOException {
        runCommand(open -> open.writeChanges(changes));
    }

    @Override
    public SortedFile createSortedFile(Table table, int partition) {
        long fileId = UUID.randomUUID().getLeastSignificantBits();
        return new RocksSortedFile(
                table, partition, fileId, ingestionDirectory.resolve(Long.toHexString(fileId) + ".sst"));
    }

    @Override
    public void ingestFile(SortedFile file) throws IOException {
        ingestFiles(List.of(file), true);
    }

    @Override
    public void ingestCopiedFiles(List<SortedFile> files) throws IOException {
        ingestFiles(files, false);
    }

    private void ingestFiles(List<SortedFile> files, boolean isHiddenFromSnapshots) throws IOException {
        var filesByFamily = new TreeMap<Integer, List<RocksSortedFile>>();
        for (SortedFile file : files) {
            var rocksFile = (RocksSortedFile) file;
            rocksFile.finish();
            if (!rocksFile.isEmpty()) {
                filesByFamily
                        .computeIfAbsent(RocksOptions.getFamilyIndex(rocksFile.table), _ -> new ArrayList<>())
                        .add(rocksFile);
            }
        }
        for (List<RocksSortedFile> familyFiles : filesByFamily.values()) {
            runCommand(open -> open.ingestFiles(familyFiles, isHiddenFromSnapshots));
        }
    }

    @Override
    public void deleteRows(Table table, int partition) throws IOException {
        try {
            runCommand(open -> open.deleteRows(table, partition));
        } catch (CorruptionException e) {
            throw e.withLocation(table, new int[] {partition});
        }
    }

    @Override
    public void limitAuditFiles(long maxBytes) throws IOException {
        runCommand(open -> open.auditFiles.limitSize(maxBytes));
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
    public List<DataFile> listDataFiles() throws IOException {
        return runQuery(RocksDatabase::listTableFiles).stream()
                .filter(file -> file.family() != RocksOptions.getFamilyIndex(Table.GENERATED_TERRAIN))
                .map(file -> new DataFile(file.getNumber(), file.byteCount()))
                .sorted(Comparator.comparingLong(DataFile::number))
                .toList();
    }

    @Override
    public void verifyDataFile(DataFile file) throws IOException {
        // The verification holds no lock, so that it never delays a repair.
        long repairCount = getRepairCount();
        try {
            TableFile.verifyChecksums(TableFile.getPath(databaseDirectory, file.number()));
        } catch (RocksDBException e) {
            if (listDataFiles().contains(file)) {
                String message =
                        "%s file=%s".formatted(e.getMessage(), TableFile.getPath(databaseDirectory, file.number()));
                throw RocksErrors.isCorruption(e, databaseDirectory)
                        ? new CorruptionException(message, e, repairCount)
                        : new IOException(message, e);
            }
        }
    }

    @Override
    public void repairDatabase(CorruptionException corruption) throws IOException {
        if (corruption.getRepairCount() < getRepairCount()) {
            // The repair that made this one obsolete may have failed after its first step.
            reopenAfterFailure();
            return;
        }
        Table table = corruption.getTable();
        if (table != null
                && table.isAudit()
                && RocksErrors.findTableFileNumbers(corruption).isEmpty()) {
            var damage = new ArrayList<Damage>();
            for (int partition :
                    IntStream.of(corruption.getPartitions()).distinct().toArray()) {
                runCommand(open -> damage.addAll(new AuditSalvage(open, databaseDirectory, table, partition)
                        .deleteUnreadableRows(String.valueOf(corruption.getMessage()))));
            }
            damageLog.recordRepair(damage);
        } else {
            requireWritableDisk();
            reopenDatabase(corruption);
        }
    }

    @Override
    public DamageLog getDamageLog() {
        return damageLog;
    }

    @Override
    public boolean hasQuarantine() {
        return quarantine.hasFiles();
    }

    @Override
    public void deleteQuarantine(long repairCount) throws IOException {
        try {
            if (repairCount == getRepairCount()) {
                quarantine.deleteFiles();
            }
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        lock.writeLock().lock();
        try {
            isClosed = true;
            closeDatabase();
            lockFile.close();
            dataDirectory.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void closeDatabase() {
        if (database != null) {
            writeNumbers = database.chain.getWriteNumbers();
            database.close();
            database = null;
            manifest.updateCopy();
        }
    }

    private void reopenDatabase(@Nullable CorruptionException corruption) throws IOException {
        lock.writeLock().lock();
        try {
            if (isClosed) {
                throw new DatabaseClosedException(databaseDirectory);
            }
            hasWriteFailed = true;
            closeDatabase();
            database = opener.openDatabase(writeNumbers, corruption);
            hasWriteFailed = false;
        } catch (RocksDBException | UncheckedIOException e) {
            throw new IOException(
                    "cannot open the database: directory=%s cause=%s".formatted(databaseDirectory, e.getMessage()), e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** RocksDB refuses all writes after an I/O error, or a second failure on a full disk, until it is reopened. */
    private void reopenAfterFailure() throws IOException {
        if (hasWriteFailed && (database == null || hasRecoverySpace())) {
            requireWritableDisk();
            LOGGER.warn("Reopening the database after a failed write: directory={}", databaseDirectory);
            reopenDatabase(null);
        }
    }

    private void runCommand(Command command) throws IOException {
        reopenAfterFailure();
        hasWriteFailed = true;
        runQuery(open -> {
            command.runOn(open);
            return true;
        });
        hasWriteFailed = false;
        manifest.updateCopy();
    }

    long computeRecoveryBytes() throws IOException {
        long logBytes = 0;
        for (Path file : DurableFiles.listDirectory(databaseDirectory)) {
            String name = file.getFileName().toString();
            if (name.endsWith(".log") || name.startsWith(Manifest.PREFIX)) {
                // Unlike Files.size, this tolerates a concurrent deletion.
                logBytes += file.toFile().length();
            }
        }
        return RocksOptions.getRecoveryBytes(memoryBytes, logBytes);
    }

    private boolean hasRecoverySpace() throws IOException {
        return getFreeDiskBytes() >= computeRecoveryBytes();
    }

    /** An open database serves reads whatever has failed, so it is closed only if it can probably be opened again. */
    private void requireWritableDisk() throws IOException {
        if (!hasRecoverySpace()) {
            throw new IOException("too little disk space to reopen the database: freeBytes=%d requiredBytes=%d"
                    .formatted(getFreeDiskBytes(), computeRecoveryBytes()));
        }
        Files.write(
                databaseDirectory.resolve(WRITE_TEST_FILE_NAME),
                new byte[1],
                StandardOpenOption.CREATE,
                StandardOpenOption.SYNC,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    private <T> T runOnRows(Table table, int[] partitions, Query<T> query) throws IOException {
        try {
            return runQuery(query);
        } catch (CorruptionException e) {
            throw e.withLocation(table, partitions);
        }
    }

    private <T> T runQuery(Query<T> query) throws IOException {
        long repairCount = getRepairCount();
        lock.readLock().lock();
        try {
            if (database == null) {
                throw new DatabaseClosedException(databaseDirectory);
            }
            return query.runOn(database);
        } catch (RocksDBException e) {
            String message = String.valueOf(e.getMessage());
            throw RocksErrors.isCorruption(e, databaseDirectory)
                    ? new CorruptionException(message, e, repairCount)
                    : new IOException(message, e);
        } finally {
            lock.readLock().unlock();
        }
    }

    private final class RocksSnapshot implements Snapshot {
        private final org.rocksdb.Snapshot snapshot;

        /** No repair changes what a snapshot contains, so one that has met corruption is lost. */
        private volatile boolean isCorrupt;

        RocksSnapshot(org.rocksdb.Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public List<byte[]> readValues(Table table, int[] partitions, long[] keys) throws IOException {
            return readSnapshot(table, partitions, open -> open.readValues(snapshot, table, partitions, keys));
        }

        @Override
        public List<Row> scanRows(Table table, int partition, long startKey, int maxBytes) throws IOException {
            return readSnapshot(
                    table,
                    new int[] {partition},
                    open -> open.scanRows(snapshot, table, partition, startKey, maxBytes));
        }

        @Override
        public List<Row> scanChecksums(Table table, int partition, long startKey, int maxBytes) throws IOException {
            return readSnapshot(
                    table,
                    new int[] {partition},
                    open -> open.scanChecksums(snapshot, table, partition, startKey, maxBytes));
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

        private <T> T readSnapshot(Table table, int[] partitions, Query<T> query) throws IOException {
            try {
                return runOnRows(table, partitions, open -> {
                    if (isCorrupt || !open.hasSnapshot(snapshot)) {
                        throw new SnapshotLostException("snapshot was released: directory=" + databaseDirectory);
                    }
                    return query.runOn(open);
                });
            } catch (CorruptionException e) {
                isCorrupt = true;
                throw e;
            }
        }
    }
}
