package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.audit.AuditDigests;
import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.audit.AuditStatus.Range;
import dev.wildhearth.chunkstore.audit.AuditStatus.State;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.peer.PeerClient;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.peer.PeerService;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the audit records that copies have fetched from a peer with those of all peers. A record, or its absence, is
 * confirmed if two confirmed copies agree with it, or all peers do and none has disputed it. Once all peers have answered,
 * any other is disputed. A record, or a link between blocks, that two confirmed copies outvote is first corrected.
 *
 * <p>After a routine comparison, the copy's own records are checked too. A page that two confirmed copies outvote becomes
 * pending, and is then corrected like a fetched one.
 */
public final class AuditConfirmer implements PartitionTable.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditConfirmer.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_ACTIVE_JOBS = 8;
    private static final int REQUIRED_CONFIRMATION_COUNT = 2;
    /** A peer that lacked a record may fetch it, so disputed ranges are compared again with exponential backoff. */
    private static final long MIN_RECHECK_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Bounds the time for which a peer that is down, lags or does not serve delays a move. */
    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    private final StoreContext context;
    private final PeerClient client;
    private final AuditCorrector corrector;
    private final BlockingExecutor executor;
    private final Map<Integer, Job> jobs = new TreeMap<>();

    /** By peer, since when all requests have failed. It spans partitions, so that a lost store delays only the first moves. */
    private final Map<NodeId, Long> outageStartNanos = new TreeMap<>();

    private int activeJobCount;

    public AuditConfirmer(StoreContext context, PeerClient client, AuditCorrector corrector) {
        this.context = context;
        this.client = client;
        this.corrector = corrector;
        executor = context.getLoop().createBackgroundExecutor("store-audit-confirm");
    }

    public void start() {
        context.partitions().addListener(this);
        context.getLoop().scheduleRepeating(CHECK_INTERVAL, this::startJobs);
    }

    @Override
    public void onOpened(Partition partition) {
        jobs.put(partition.index, new Job(partition));
    }

    @Override
    public void onClosed(Partition partition) {
        jobs.remove(partition.index);
    }

    /** The job that has waited longest goes first, so that partitions with an unreachable peer block no other. */
    private void startJobs() {
        if (context.isAssignmentKnown()) {
            jobs.values().stream()
                    .filter(Job::isDue)
                    .sorted(Comparator.comparingLong(job -> job.nextPassNanos))
                    .limit(MAX_ACTIVE_JOBS - activeJobCount)
                    .toList()
                    .forEach(Job::startPass);
        }
    }

    /** Returns nothing if the copy is unavailable, or has not flushed the start of {@code range}. */
    private static Optional<AuditDigests> findPage(PeerProtocol.Response response, Range range) {
        return response instanceof PeerProtocol.Digests(AuditDigests page) && page.endPosition() > range.afterPosition()
                ? Optional.of(page)
                : Optional.empty();
    }

    /** The passes over one copy's ranges. A pass ends at the first page for which too few peers have answered. */
    private final class Job {
        private final Partition partition;
        /** The rest of the running pass. */
        private final ArrayDeque<Range> remainingRanges = new ArrayDeque<>();

        private long nextPassNanos = context.getLoop().getMonotonicNanos();
        private long nextRecheckNanos = nextPassNanos;
        private long lastProgressNanos = nextPassNanos;
        private long recheckDelayNanos = MIN_RECHECK_DELAY_NANOS;

        /** By table: the position up to which routine checks have read since the copy was opened. */
        private final Map<Table, Long> checkedPositions = new EnumMap<>(Table.class);

        Job(Partition partition) {
            this.partition = partition;
        }

        boolean isDue() {
            long nowNanos = context.getLoop().getMonotonicNanos();
            return (!partition.auditStatus.ranges().isEmpty() || partition.auditCheckPosition > 0)
                    && remainingRanges.isEmpty()
                    && partition.hasVote()
                    && !partition.isSuperseded
                    && nowNanos >= (partition.hasPendingAuditRecords() ? nextPassNanos : nextRecheckNanos);
        }

        void startPass() {
            if (partition.auditStatus.ranges().isEmpty()) {
                addRoutineRanges();
            } else {
                addUnconfirmedRanges();
            }
            if (!remainingRanges.isEmpty()) {
                activeJobCount++;
                readPage();
            }
        }

        /** A check that fails continues after the next routine comparison. */
        private void addRoutineRanges() {
            for (Table table : List.of(Table.AUDIT, Table.MACHINE_AUDIT)) {
                long checkedPosition = checkedPositions.getOrDefault(table, 0L);
                if (checkedPosition < partition.auditCheckPosition) {
                    remainingRanges.add(
                            new Range(table, checkedPosition, partition.auditCheckPosition, State.CONFIRMED));
                }
            }
            partition.auditCheckPosition = 0;
        }

        private void addUnconfirmedRanges() {
            boolean isRecheck = !partition.hasPendingAuditRecords();
            recheckDelayNanos = isRecheck
                    ? Math.min(2 * recheckDelayNanos, ComparisonService.INTERVAL.toNanos())
                    : MIN_RECHECK_DELAY_NANOS;
            remainingRanges.addAll(partition.auditStatus.listRanges(isRecheck ? State.DISPUTED : State.PENDING));
        }

        private void readPage() {
            Range range = remainingRanges.element();
            AuditStatus initialStatus = partition.auditStatus;
            var request = new PeerProtocol.ReadDigests(partition.index, range.table(), range.afterPosition());
            Consumer<Optional<PeerProtocol.Response>> onResult =
                    result -> result.flatMap(response -> findPage(response, range))
                            .ifPresentOrElse(
                                    page -> new PageVote(this, range, initialStatus, page).requestPages(request),
                                    this::finishPass);
            Storage storage = context.storage();
            // The read must follow the write of any block that initialStatus includes.
            storage.submitCommand(
                    _ -> {},
                    () -> storage.submitRead(
                            executor, rows -> PeerService.readDigests(context, rows, request), onResult));
        }

        /** Compares the page again if {@code request} changes a record, and otherwise runs {@code onUnchanged}. */
        void correctPage(AuditCorrector.Request request, Range range, Runnable onUnchanged) {
            corrector.correctRecords(request, range.afterPosition(), result -> {
                switch (result) {
                    case CHANGED -> {
                        LOGGER.warn(
                                "Replaced fetched audit records that two peers contradict: partition={} range={} source={}",
                                partition.index,
                                range,
                                request.source());
                        readPage();
                    }
                    case UNCHANGED -> onUnchanged.run();
                    case FAILED -> finishPass();
                }
            });
        }

        /** Ends a page of a routine check. Only records that are outvoted lose their vote, and no merely disputed one. */
        void finishRoutinePage(PageVote vote, long endPosition, boolean isOutvoted) {
            if (isOutdated(vote)) {
                finishPass();
                return;
            }
            Range range = remainingRanges.remove();
            checkedPositions.put(range.table(), endPosition);
            if (isOutvoted) {
                var pendingRange = new Range(range.table(), range.afterPosition(), endPosition, State.PENDING);
                LOGGER.warn("Two peers contradict audit records: partition={} range={}", partition.index, pendingRange);
                setStatus(partition.auditStatus.withRange(pendingRange));
                // The check continues once that range is confirmed.
                partition.auditCheckPosition = Math.max(partition.auditCheckPosition, range.endPosition());
                finishPass();
            } else {
                continuePass(range, endPosition);
            }
        }

        void finishPage(PageVote vote, long endPosition, long[] disputedPositions) {
            if (isOutdated(vote)) {
                finishPass();
                return;
            }
            lastProgressNanos = context.getLoop().getMonotonicNanos();
            partition.isAuditComparisonStalled = false;
            Range range = remainingRanges.remove();
            AuditStatus status = partition.auditStatus.withRange(
                    new Range(range.table(), range.afterPosition(), endPosition, State.CONFIRMED));
            if (disputedPositions.length > 0) {
                // One range for each page bounds the size of the status.
                long firstPosition = disputedPositions[0];
                var disputedRange = new Range(
                        range.table(),
                        firstPosition == vote.findFirstPosition() ? range.afterPosition() : firstPosition - 1,
                        disputedPositions[disputedPositions.length - 1],
                        State.DISPUTED);
                status = status.withRange(disputedRange);
                if (range.state() == State.PENDING) {
                    LOGGER.info(
                            "A peer contradicts or lacks fetched audit records: partition={} range={}",
                            partition.index,
                            disputedRange);
                }
            }
            setStatus(status);
            continuePass(range, endPosition);
        }

        private boolean isOutdated(PageVote vote) {
            return partition.isClosed() || partition.isSuperseded || !partition.auditStatus.equals(vote.initialStatus);
        }

        private void setStatus(AuditStatus status) {
            if (!status.equals(partition.auditStatus)) {
                partition.auditStatus = status;
                RowChange change = status.toChange(partition.index);
                partition.auditStatusWriteCount++;
                context.storage()
                        .submitCommand(
                                rows -> rows.writeChanges(List.of(change)), () -> partition.auditStatusWriteCount--);
            }
        }

        private void continuePass(Range range, long endPosition) {
            if (endPosition < range.endPosition()) {
                remainingRanges.addFirst(range.withPositions(endPosition, range.endPosition()));
            }
            if (remainingRanges.isEmpty()) {
                finishPass();
            } else {
                readPage();
            }
        }

        void finishPass() {
            long nowNanos = context.getLoop().getMonotonicNanos();
            updateStallFlag(nowNanos);
            remainingRanges.clear();
            nextPassNanos = nowNanos + CHECK_INTERVAL.toNanos();
            nextRecheckNanos = nowNanos + recheckDelayNanos;
            activeJobCount--;
            startJobs();
        }

        /** The timeout runs only while nothing else prevents a move from finishing. */
        private void updateStallFlag(long nowNanos) {
            if (!partition.isCounted()) {
                lastProgressNanos = nowNanos;
            }
            long stallStartNanos = context.getPeers(partition.index).stream()
                    .mapToLong(peer -> outageStartNanos.getOrDefault(peer, nowNanos))
                    .reduce(lastProgressNanos, Math::min);
            partition.isAuditComparisonStalled = partition.isCounted()
                    && partition.hasPendingAuditRecords()
                    && nowNanos - stallStartNanos > STALL_TIMEOUT_NANOS;
        }
    }

    /** The peers' answers for the first page of {@code range}. It waits for no further peer once two have confirmed it. */
    private final class PageVote {
        private final Job job;
        private final Range range;
        private final AuditStatus initialStatus;
        private final AuditDigests ownPage;
        private final List<NodeId> peers;
        private final Map<NodeId, AuditDigests> peerPages = new LinkedHashMap<>();
        private int responseCount;
        private boolean isFinished;

        PageVote(Job job, Range range, AuditStatus initialStatus, AuditDigests ownPage) {
            this.job = job;
            this.range = range;
            this.initialStatus = initialStatus;
            this.ownPage = ownPage;
            peers = context.getPeers(job.partition.index);
        }

        void requestPages(PeerProtocol.ReadDigests request) {
            tryFinish();
            for (NodeId peer : peers) {
                client.sendRequest(peer, request, response -> {
                    responseCount++;
                    if (response instanceof PeerProtocol.Digests) {
                        outageStartNanos.remove(peer);
                    } else {
                        outageStartNanos.putIfAbsent(peer, context.getLoop().getMonotonicNanos());
                    }
                    findPage(response, range).ifPresent(page -> peerPages.put(peer, page));
                    tryFinish();
                });
            }
        }

        long findFirstPosition() {
            return streamPositions().min().orElseThrow();
        }

        private void tryFinish() {
            if (isFinished) {
                return;
            }
            boolean hasAllPages = peerPages.size() == peers.size();
            if (hasAllPages
                    || peerPages.values().stream()
                                    .filter(page -> page.ranges().isEmpty())
                                    .count()
                            >= REQUIRED_CONFIRMATION_COUNT) {
                long endPosition =
                        streamPages().mapToLong(AuditDigests::endPosition).reduce(range.endPosition(), Math::min);
                long[] disputedPositions = streamPositions()
                        .filter(position -> position <= endPosition && !isConfirmed(position))
                        .sorted()
                        .toArray();
                if (hasAllPages || (disputedPositions.length == 0 && !hasOwnGap())) {
                    isFinished = true;
                    Optional<AuditCorrector.Request> correction = findCorrection(disputedPositions)
                            .or(() -> findBlockCorrection(disputedPositions, endPosition));
                    if (range.state() == State.CONFIRMED) {
                        job.finishRoutinePage(this, endPosition, correction.isPresent());
                        return;
                    }
                    Runnable finishPage = () -> job.finishPage(this, endPosition, disputedPositions);
                    correction.ifPresentOrElse(request -> job.correctPage(request, range, finishPage), finishPage);
                    return;
                }
            }
            if (responseCount == peers.size()) {
                isFinished = true;
                job.finishPass();
            }
        }

        /** Selects the first peer that has outvoted one of {@code disputedPositions}, and all that it has outvoted. */
        private Optional<AuditCorrector.Request> findCorrection(long[] disputedPositions) {
            long trimmedPosition = job.partition.auditTrail.getTrimmedPosition(range.table());
            for (Map.Entry<NodeId, AuditDigests> entry : peerPages.entrySet()) {
                var positions = new TreeSet<Long>();
                for (long position : disputedPositions) {
                    if (position > trimmedPosition && hasMajorityRecord(entry.getValue(), position)) {
                        positions.add(position);
                    }
                }
                if (!positions.isEmpty()) {
                    return Optional.of(new AuditCorrector.Request(
                            job.partition, range.table(), entry.getKey(), positions, Set.of(), positions.last()));
                }
            }
            return Optional.empty();
        }

        /** Selects the surplus records and the gap of the local page, if two confirmed peers have neither. */
        private Optional<AuditCorrector.Request> findBlockCorrection(long[] disputedPositions, long endPosition) {
            Set<Long> surplusPositions = Arrays.stream(disputedPositions)
                    .filter(position -> ownPage.containsRecord(position)
                            && findMajorityPeer(page -> page.getState(position) == State.CONFIRMED
                                            && page.missingPosition() < position
                                            && !page.containsRecord(position))
                                    .isPresent())
                    .boxed()
                    .collect(Collectors.toSet());
            long missingPosition = ownPage.missingPosition();
            return findMajorityPeer(page -> page.ranges().isEmpty()
                            && (!surplusPositions.isEmpty()
                                    || (hasOwnGap() && page.missingPosition() < missingPosition)))
                    .map(peer -> new AuditCorrector.Request(
                            job.partition, range.table(), peer, Set.of(), surplusPositions, endPosition));
        }

        /** Returns the first peer whose page meets {@code condition}, provided that enough pages do. */
        private Optional<NodeId> findMajorityPeer(Predicate<AuditDigests> condition) {
            List<NodeId> matchingPeers = peerPages.entrySet().stream()
                    .filter(entry -> condition.test(entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            return matchingPeers.stream().findFirst().filter(_ -> matchingPeers.size() >= REQUIRED_CONFIRMATION_COUNT);
        }

        private boolean hasOwnGap() {
            return ownPage.missingPosition()
                    > Math.max(range.afterPosition(), job.partition.auditTrail.getTrimmedPosition(range.table()));
        }

        private boolean hasMajorityRecord(AuditDigests page, long position) {
            return page.containsRecord(position)
                    && peerPages.values().stream()
                                    .filter(other -> other.getState(position) == State.CONFIRMED
                                            && other.matchesAt(position, page))
                                    .count()
                            >= REQUIRED_CONFIRMATION_COUNT;
        }

        private boolean isConfirmed(long position) {
            int matchCount = 0;
            int confirmationCount = 0;
            for (AuditDigests page : peerPages.values()) {
                State state = page.getState(position);
                if (state != State.DISPUTED && page.matchesAt(position, ownPage)) {
                    matchCount++;
                    confirmationCount += state == State.CONFIRMED ? 1 : 0;
                }
            }
            return matchCount == peers.size() || confirmationCount >= REQUIRED_CONFIRMATION_COUNT;
        }

        private LongStream streamPositions() {
            return streamPages().flatMapToLong(AuditDigests::streamPositions);
        }

        private Stream<AuditDigests> streamPages() {
            return Stream.concat(Stream.of(ownPage), peerPages.values().stream());
        }
    }
}
