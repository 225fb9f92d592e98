package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.ResourceImage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Administration of a chunk store. Each request gets one response, in order. Scans return one page per request. */
public final class StoreAdminProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("store-admin", 7, Request.class, Response.class, Role.ADMIN);

    private StoreAdminProtocol() {}

    /** A message to the store. */
    public sealed interface Request {}

    /** Counts the items of written resources from the id value {@code startKey}. Answered by {@link CensusPage}. */
    @Tag(1)
    public record CountItems(int partition, long markerPosition, long startKey) implements Request {}

    /** Reads written resources from the id value {@code startKey}. Answered by {@link ExportPage}. */
    @Tag(2)
    public record ExportResources(int partition, long markerPosition, long startKey) implements Request {}

    /** Like {@link ExportResources}, but answered by {@link PageChecksum}. */
    @Tag(13)
    public record ChecksumResources(int partition, long markerPosition, long startKey) implements Request {}

    /**
     * Answered by {@link AuditPage}.
     *
     * @param isVote whether the page may contain only records that the copy has from the log, or that its peers confirm
     */
    @Tag(3)
    public record ReadAuditTrail(int partition, AuditQuery query, boolean isVote) implements Request {}

    /**
     * Reads every record in a range of positions, for a continuous backup. Answered by {@link AuditPage}, whose {@code
     * trimmedPosition} also covers changes that have no record, such as bulk loads, or by {@link UnconfirmedRecords}.
     *
     * @param backupEndMillis the time up to which the backup is complete, for the store's metric
     */
    @Tag(30)
    public record ReadChanges(int partition, long afterPosition, long endPosition, long backupEndMillis)
            implements Request {}

    /** Sets the plan of all of the store's partitions, unless they have it. Answered by {@link GenerationStatus}. */
    @Tag(4)
    public record GenerateTerrain(GenerationPlan plan) implements Request {}

    /** Waits until the copy has applied {@code position}. Answered by {@link DiskStatus}. */
    @Tag(20)
    public record AwaitPosition(int partition, long position) implements Request {}

    /** Like {@link ExportResources}, but a checksum replaces the data of bulk loads. */
    @Tag(21)
    public record ExportAbbreviated(int partition, long markerPosition, long startKey) implements Request {}

    /**
     * Compares the copies of {@code partitions} at full speed, unless they have been compared after {@code
     * afterPosition}. Answered at once by {@link ComparisonStatus}.
     */
    @Tag(10)
    public record CompareCopies(long afterPosition, List<Integer> partitions) implements Request {}

    /** Hashes resources from the id value {@code startKey}, also if the copy is not served. Answered by {@link DigestPage}. */
    @Tag(11)
    public record ListDigests(int partition, long markerPosition, long startKey) implements Request {}

    /** Asks whether the copy may vote in a read. Answered by {@link Counted}. */
    @Tag(12)
    public record CheckCounted(int partition) implements Request {}

    /** A message from the store. */
    public sealed interface Response {}

    /** A page of a census; {@code nextKey} is absent on the last. */
    @Tag(1)
    public record CensusPage(ItemCounter.Subtotal subtotal, Optional<Long> nextKey) implements Response {}

    /** A page of an export; {@code nextKey} is absent on the last. */
    @Tag(2)
    public record ExportPage(List<ResourceImage> images, Optional<Long> nextKey) implements Response {
        /** Returns two CRCs with coprime polynomials, which act as one of 64 bits. They detect faults, not forgery. */
        public PageChecksum computeChecksum() {
            var first = new CRC32C();
            var second = new CRC32();
            for (ResourceImage image : images) {
                byte[] header = ByteBuffer.allocate(Long.BYTES + 3 * Integer.BYTES)
                        .putLong(image.resourceId().value())
                        .putInt(image.state().length)
                        .putInt(image.terrain().length)
                        .putInt(image.customData().length)
                        .array();
                for (byte[] part : List.of(header, image.state(), image.terrain(), image.customData())) {
                    first.update(part);
                    second.update(part);
                }
            }
            return new PageChecksum(images.size(), first.getValue() << Integer.SIZE | second.getValue(), nextKey);
        }
    }

    /** Stands for an {@link ExportPage}. Copies with equal contents may differ in it, as their images may. */
    @Tag(13)
    public record PageChecksum(int imageCount, long checksum, Optional<Long> nextKey) implements Response {}

    /**
     * A page of the audit trail; {@code nextQuery} is absent on the last.
     *
     * @param endPosition the position up to which the page has searched
     * @param trimmedPosition matching records up to this position may be missing, through retention or damage
     */
    @Tag(3)
    public record AuditPage(
            List<AuditRecord> records, long endPosition, long trimmedPosition, Optional<AuditQuery> nextQuery)
            implements Response {}

    /** The progress of the store's assigned partitions. Generation is suspended while {@code isDiskFull}. */
    @Tag(4)
    public record GenerationStatus(GenerationProgress progress, boolean isDiskFull) implements Response {}

    /** The store cannot answer, although another copy may. */
    @Tag(5)
    public record Refusal(String reason) implements Response {}

    /** The range has records from a peer that the copy has not compared with the other stores yet. */
    @Tag(30)
    public record UnconfirmedRecords() implements Response {}

    /** The space left on the store's volume. */
    @Tag(20)
    public record DiskStatus(long freeBytes) implements Response {}

    /** The progress of a comparison. {@code hashedBytes} counts all comparisons since the store started. */
    @Tag(10)
    public record ComparisonStatus(List<CopyProgress> copies, long hashedBytes) implements Response {}

    /** A page of digests; {@code conflicts} is empty except on the first, and {@code nextKey} is absent on the last. */
    @Tag(11)
    public record DigestPage(List<ResourceDigest> digests, List<DeltaConflict> conflicts, Optional<Long> nextKey)
            implements Response {}

    /** The copy counts. */
    @Tag(12)
    public record Counted() implements Response {}

    /** One copy's part of a {@link ComparisonStatus}. */
    public record CopyProgress(int partition, CopyState state) {}

    /** The result of a requested comparison for one copy. */
    public enum CopyState {
        /** The copy is waiting, or is being compared. */
        PENDING,
        /** The copy is damaged or absent, and is to be fetched from a peer. */
        MISSING,
        MATCHED,
        /** The copy differed, and its replacement has matched. */
        REPLACED,
        /** Too few copies are reachable. */
        UNDECIDED,
        STOPPED
    }
}
