package dev.wildhearth.chunkstore.storage;

import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The size and write pressure of a database. The stall figures count from its last open.
 *
 * @param fileBytes table and blob files
 * @param compactionDebtBytes what compaction must rewrite to bring every level to its target size
 * @param stallCount times that writes were delayed or stopped until a flush or compaction
 */
public record DatabaseStatistics(long fileBytes, long compactionDebtBytes, long stallCount, long stallMicros) {
    static DatabaseStatistics readFrom(RocksDB database, List<ColumnFamilyHandle> families) throws RocksDBException {
        long stallCount = 0;
        for (ColumnFamilyHandle family : families) {
            Map<String, String> stalls = database.getMapProperty(family, "rocksdb.cf-write-stall-stats");
            stallCount += Long.parseLong(stalls.get("total-delays")) + Long.parseLong(stalls.get("total-stops"));
        }
        return new DatabaseStatistics(
                database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                        + database.getAggregatedLongProperty("rocksdb.live-blob-file-size"),
                database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"),
                stallCount,
                Long.parseLong(database.getMapProperty("rocksdb.dbstats").get("db.user_write_stall_micros")));
    }
}
