package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.chunkstore.audit.AuditDigests;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/** Requests between chunk stores. Each gets one response, in order. */
public final class PeerProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("store-peer", 8, Request.class, Response.class, Role.CHUNKSTORE);

    private PeerProtocol() {}

    public sealed interface Request {
        int partition();
    }

    /** Answered by {@link Description}. */
    @Tag(1)
    public record Describe(int partition) implements Request {}

    /** Takes a snapshot of the partition. Answered by {@link CopyStarted}. */
    @Tag(2)
    public record StartCopy(int partition) implements Request {}

    /** Reads a page of the snapshot at {@code position}. Answered by {@link Rows}. */
    @Tag(3)
    public record ReadRows(int partition, long position, Table table, long startKey, int maxBytes) implements Request {}

    /** Like {@link ReadRows}, but the answer has checksums instead of values. */
    @Tag(60)
    public record ReadChecksums(int partition, long position, Table table, long startKey, int maxBytes)
            implements Request {}

    /** Reads rows of the snapshot at {@code position}. Answered by {@link Rows}, in which an absent row is empty. */
    @Tag(61)
    public record ReadValues(int partition, long position, Table table, List<Long> keys) implements Request {}

    /** Reads a page of the flushed audit trail. Answered by {@link Records} or {@link BrokenTrail}. */
    @Tag(10)
    public record ReadRecords(int partition, long afterPosition, int maxBytes) implements Request {}

    /** Like {@link ReadRecords}, for the records of one audit table as they are stored. */
    @Tag(11)
    public record ReadChain(int partition, Table table, long afterPosition) implements Request {}

    /** Hashes a page of one flushed audit table. Answered by {@link Digests}. */
    @Tag(13)
    public record ReadDigests(int partition, Table table, long afterPosition) implements Request {}

    /** Answered at once by {@link Pong}. */
    @Tag(12)
    record Ping() implements Request {
        @Override
        public int partition() {
            return -1;
        }
    }

    public sealed interface Response {
        /** Returns the size of the rows or records. */
        default long getPayloadBytes() {
            return 0;
        }
    }

    /** Describes a served and verified copy, and whether the peer's partition map assigns the partition to the requester. */
    @Tag(1)
    public record Description(long flushedPosition, boolean isRequesterAssigned, GenerationPlan plan)
            implements Response {}

    @Tag(2)
    public record CopyStarted(PartitionHeader header, GenerationPlan plan, CopyStatus status) implements Response {}

    @Tag(3)
    public record Rows(List<Row> rows, boolean isLast) implements Response {
        @Override
        public long getPayloadBytes() {
            return rows.stream()
                    .mapToLong(row -> Long.BYTES + row.value().length)
                    .sum();
        }
    }

    /** The peer does not serve the partition, no longer has the snapshot, or cannot be reached. */
    @Tag(4)
    public record Unavailable() implements Response {}

    /** Every record up to {@code endPosition}, which is the peer's flushed position if {@code isLast}. */
    @Tag(10)
    public record Records(List<AuditRecord> records, long endPosition, boolean isLast) implements Response {
        @Override
        public long getPayloadBytes() {
            return records.stream()
                    .mapToLong(record -> 2 * Long.BYTES + record.deltas().length)
                    .sum();
        }
    }

    /** The peer's audit trail may lack changes after the requested position, up to {@code missingPosition}. */
    @Tag(11)
    public record BrokenTrail(long missingPosition) implements Response {}

    @Tag(12)
    record Pong() implements Response {}

    @Tag(13)
    public record Digests(AuditDigests page) implements Response {}
}
