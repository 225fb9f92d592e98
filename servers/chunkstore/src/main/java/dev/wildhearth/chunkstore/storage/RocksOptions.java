package dev.wildhearth.chunkstore.storage;

import static java.util.Objects.requireNonNull;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WALRecoveryMode;

/** The configuration of one open database, and the owner of its native objects. */
final class RocksOptions implements AutoCloseable {
    static final int FAMILY_COUNT = 4;

    /** Format 1 lacks this family, and its programs refuse a database that has it. */
    private static final String FORMAT_2_FAMILY = "machine_audit";

    /** Keeps the chain's rows out of blob files. */
    private static final int MIN_BLOB_BYTES = 16;

    private static final long MIN_RECOVERY_BYTES = 4 << 20;
    private static final long MIN_WRITE_BUFFER_BYTES = 4 << 20;
    private static final long MAX_WRITE_BUFFER_BYTES = 64 << 20;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final double WRITE_BUFFER_FILTER_RATIO = 0.02;
    private static final int CACHE_SHARD_BITS = 3;
    private static final int MAX_OPEN_FILES = 2048;
    private static final int INFO_LOG_BYTES = 4 << 20;
    private static final int INFO_LOG_COUNT = 3;

    private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();

    final DBOptions databaseOptions;

    /** In the order of {@link #getFamilyIndex}. */
    final List<ColumnFamilyDescriptor> families;

    /**
     * Half of {@code memoryBytes} goes to the block cache and at most half to four write buffers.
     *
     * @param hasChain whether the writes after a missing part of the log are applied, because the chain reveals which
     *     partitions that part affects. Otherwise only the writes before it are known to be consistent.
     */
    RocksOptions(long memoryBytes, boolean hasChain) {
        long writeBufferBytes = getWriteBufferBytes(memoryBytes);
        var cache = registerObject(new LRUCache(memoryBytes / 2, CACHE_SHARD_BITS, false, 0.5));
        databaseOptions = registerObject(hasChain ? new DBOptions() : createLogTrackingOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setWalRecoveryMode(
                        hasChain ? WALRecoveryMode.SkipAnyCorruptedRecords : WALRecoveryMode.PointInTimeRecovery)
                // Otherwise a lost write-ahead log leaves each column family at a different write.
                .setAtomicFlush(true)
                .setMaxTotalWalSize(3 * writeBufferBytes)
                .setListeners(List.of(registerObject(new TableIndexCopies.Listener())))
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setBytesPerSync(1 << 20)
                .setMaxLogFileSize(INFO_LOG_BYTES)
                .setKeepLogFileNum(INFO_LOG_COUNT);
        var filteredFormat = createFormat(cache).setFilterPolicy(registerObject(new BloomFilter(BLOOM_BITS_PER_KEY)));
        var world = createFamily("default", filteredFormat, CompressionType.LZ4_COMPRESSION, writeBufferBytes);
        world.getOptions()
                .setMergeOperator(registerObject(new StringAppendOperator("")))
                // Most lookups are for rows that no write buffer holds.
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(WRITE_BUFFER_FILTER_RATIO);
        families = List.of(
                world,
                createAuditFamily("audit", cache, writeBufferBytes),
                createFamily("generated", createFormat(cache), CompressionType.NO_COMPRESSION, MIN_WRITE_BUFFER_BYTES),
                createAuditFamily(FORMAT_2_FAMILY, cache, writeBufferBytes));
    }

    /** Returns the free disk space that opening a database needs, to rewrite its {@code logBytes} of manifests and write-ahead logs. */
    static long getRecoveryBytes(long memoryBytes, long logBytes) {
        return Math.min(6 * getWriteBufferBytes(memoryBytes), 2 * logBytes + MIN_RECOVERY_BYTES);
    }

    static int getFamilyIndex(Table table) {
        return switch (table) {
            case AUDIT -> 1;
            case GENERATED_TERRAIN, PADDING -> 2;
            case MACHINE_AUDIT -> 3;
            default -> 0;
        };
    }

    static List<Table> listTables(int familyIndex) {
        return Arrays.stream(Table.values())
                .filter(table -> getFamilyIndex(table) == familyIndex)
                .toList();
    }

    /** Returns whether every write in the logs of the closed database in {@code directory} extends the chain. */
    static boolean hasCurrentFormat(Path directory) throws RocksDBException {
        if (Files.notExists(directory.resolve("CURRENT"))) {
            return false;
        }
        try (var options = new Options()) {
            return RocksDB.listColumnFamilies(options, directory.toString()).stream()
                    .anyMatch(name -> new String(name, StandardCharsets.UTF_8).equals(FORMAT_2_FAMILY));
        }
    }

    /** Lets a database with missing or damaged table files open, and keeps compaction from reading them. */
    RocksOptions tolerateDamagedFiles() {
        databaseOptions.setParanoidChecks(false);
        families.forEach(family -> family.getOptions().setDisableAutoCompactions(true));
        return this;
    }

    @Override
    public void close() {
        nativeObjects.reversed().forEach(AbstractNativeReference::close);
    }

    /** Makes recovery detect a missing or truncated write-ahead log before the last. The option has no Java setter. */
    private static DBOptions createLogTrackingOptions() {
        var properties = new Properties();
        properties.setProperty("track_and_verify_wals", "true");
        return requireNonNull(DBOptions.getDBOptionsFromProps(properties));
    }

    private static long getWriteBufferBytes(long memoryBytes) {
        return Math.clamp(memoryBytes / 8, MIN_WRITE_BUFFER_BYTES, MAX_WRITE_BUFFER_BYTES);
    }

    private static BlockBasedTableConfig createFormat(LRUCache cache) {
        return new BlockBasedTableConfig().setBlockCache(cache).setCacheIndexAndFilterBlocks(true);
    }

    /** Audit blocks never change and expire in the order written. In blob files, no compaction rewrites them. */
    private ColumnFamilyDescriptor createAuditFamily(String name, LRUCache cache, long writeBufferBytes) {
        var family = createFamily(name, createFormat(cache), CompressionType.LZ4_COMPRESSION, writeBufferBytes);
        family.getOptions()
                .setEnableBlobFiles(true)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setBlobCompressionType(CompressionType.LZ4_COMPRESSION);
        return family;
    }

    private ColumnFamilyDescriptor createFamily(
            String name, BlockBasedTableConfig format, CompressionType compression, long writeBufferBytes) {
        return new ColumnFamilyDescriptor(
                name.getBytes(StandardCharsets.UTF_8),
                registerObject(new ColumnFamilyOptions())
                        .setTableFormatConfig(format)
                        .setCompressionType(compression)
                        .setWriteBufferSize(writeBufferBytes)
                        .setTargetFileSizeBase(writeBufferBytes));
    }

    private <T extends AbstractNativeReference> T registerObject(T nativeObject) {
        nativeObjects.add(nativeObject);
        return nativeObject;
    }
}
