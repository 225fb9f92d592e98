package dev.wildhearth.chunkstore.storage;

import java.util.List;
import java.util.Map;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The size and write pressure of a database. The writes and stalls count from its last open.
 *
 * @param fileBytes table and blob files
 * @param compactionDebtBytes what compaction must rewrite to bring every level to its target size
 * @param writtenBytes by the write-ahead log, flushes, compactions and ingestions
 * @param stallCount times that writes were delayed or stopped until a flush or compaction
 */
public record DatabaseStatistics(
        long fileBytes, long compactionDebtBytes, long writtenBytes, long stallCount, long stallMicros) {
    static DatabaseStatistics readFrom(RocksDB database, List<ColumnFamilyHandle> families, long ingestedBytes)
            throws RocksDBException {
        Map<String, String> totals = database.getMapProperty("rocksdb.dbstats");
        long writtenBytes = ingestedBytes + Long.parseLong(totals.get("db.wal_bytes_written"));
        long stallCount = 0;
        for (ColumnFamilyHandle family : families) {
            Map<String, String> values = database.getMapProperty(family, "rocksdb.cfstats");
            double writtenGib = Double.parseDouble(values.get("compaction.Sum.WriteGB"))
                    + Double.parseDouble(values.get("compaction.Sum.WblobGB"));
            writtenBytes += (long) (writtenGib * (1 << 30));
            stallCount += Long.parseLong(values.get("total-delays")) + Long.parseLong(values.get("total-stops"));
        }
        return new DatabaseStatistics(
                database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                        + database.getAggregatedLongProperty("rocksdb.live-blob-file-size"),
                database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"),
                writtenBytes,
                stallCount,
                Long.parseLong(totals.get("db.user_write_stall_micros")));
    }
}
