package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.cluster.store.UnconfirmedRecordsException;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A world whose batch at each position gives two players that many items, and takes one interval of true time. */
final class InMemoryWorld implements ChangeSource {

    static final WorldSettings WORLD = new WorldSettings(7, 1, 64, 4, 0, 99);
    private static final long FIRST_INCARNATION = QualifiedPosition.LOST_INCARNATION + 1;

    private final Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    private final List<List<ResourceDelta>> batches = new CopyOnWriteArrayList<>();
    private final AtomicInteger hostBootCount = new AtomicInteger();
    private final ClusterDirectory directory;
    private final Duration batchInterval;
    private final WorldSettings world;
    private final List<QualifiedPosition> incarnationStarts =
            new CopyOnWriteArrayList<>(List.of(new QualifiedPosition(1, FIRST_INCARNATION)));
    private final List<RolloutStart> rolloutStarts = new CopyOnWriteArrayList<>();

    /** Each map has the value from a position on. */
    private final NavigableMap<Long, Duration> idleTimesByPosition =
            new ConcurrentSkipListMap<>(Map.of(0L, Duration.ZERO));

    private final NavigableMap<Long, Duration> workerOffsetsByPosition =
            new ConcurrentSkipListMap<>(Map.of(0L, Duration.ZERO));
    private final NavigableMap<Long, Duration> logOffsetsByPosition =
            new ConcurrentSkipListMap<>(Map.of(0L, Duration.ZERO));
    volatile long trimmedPosition;

    /** The log has no arrival time of the batches up to this position. */
    volatile long trimmedArrivalPosition;

    /** Reads of changes up to this position fail as they do while a store is down. */
    volatile long unavailablePosition;

    /** Reads of changes up to this position fail as they do while only a store that is down can confirm them. */
    volatile long unconfirmedPosition;

    volatile int clusterVersion = 1;
    volatile boolean areJarsUnavailable;
    volatile Duration logClockOffset = Duration.ZERO;

    /** Whether {@link #logClockOffset} is that of another leader since the start of its process, instead of a step. */
    volatile boolean startsWithLogClockOffset;

    volatile Duration hostClockOffset = Duration.ZERO;
    volatile Runnable onRead = () -> {};
    volatile Runnable onFullBackup = () -> {};

    InMemoryWorld(ClusterDirectory directory, Duration batchInterval) {
        this(directory, batchInterval, WORLD);
        var _ = TestKeys.createKeys(directory);
    }

    /** {@code directory} has its keys already, and {@code world} the partitions of {@link #WORLD}. */
    InMemoryWorld(ClusterDirectory directory, Duration batchInterval, WorldSettings world) {
        this.directory = directory;
        this.batchInterval = batchInterval;
        this.world = world;
    }

    /** Appends a batch with the player's tombstone, and its entry in the world's list. */
    void erasePlayer(long playerId) {
        Resource counter = readResource(ErasedPlayers.COUNTER_ID);
        Map<ResourceId, Mutation> mutationsById = Map.of(
                ErasedPlayers.COUNTER_ID,
                ErasedPlayers.createIncrement(counter),
                ErasedPlayers.getOpenPageId(counter),
                ErasedPlayers.createEntry(playerId),
                ResourceId.ofPlayer(playerId),
                new Mutation.SetCustomData(PlayerRecord.ERASED_KEY, new byte[1]));
        logOffsetsByPosition.put(fetchPosition() + 1, logClockOffset);
        batches.add(mutationsById.entrySet().stream()
                .map(entry -> new ResourceDelta(
                        entry.getKey(),
                        readResource(entry.getKey()).getVersion() + 1,
                        new FencingToken(1),
                        new ResourceDelta.Cause(1, fetchPosition() + 1, 1, 2),
                        List.of(entry.getValue())))
                .toList());
    }

    private Resource readResource(ResourceId id) {
        return replayBatches(fetchPosition()).getOrDefault(id.value(), Resource.createInitial(id));
    }

    @Override
    public ClusterDirectory getDirectory() {
        return directory;
    }

    void appendEmptyBatches(int count) {
        batches.addAll(Collections.nCopies(count, List.of()));
    }

    void appendBatches(int count) {
        for (int index = 0; index < count; index++) {
            int position = batches.size() + 1;
            logOffsetsByPosition.put((long) position, logClockOffset);
            SortedMap<Long, Resource> resources = replayBatches(batches.size());
            batches.add(Stream.of(1 + position * 7 % 23, 100 + position % 3)
                    .map(playerId -> ResourceId.ofPlayer(playerId))
                    .map(id -> new ResourceDelta(
                            id,
                            resources
                                            .getOrDefault(id.value(), Resource.createInitial(id))
                                            .getVersion()
                                    + 1,
                            new FencingToken(1),
                            new ResourceDelta.Cause(1, position, 1, 2),
                            List.of(new Mutation.SetSlot(
                                    PlayerRecord.INVENTORY_KEY, 0, ItemStack.of(incarnationStarts.size(), position)))))
                    .toList());
        }
    }

    /** Lets true time pass without a batch. */
    void advanceTime(Duration duration) {
        idleTimesByPosition.put(
                fetchPosition() + 1,
                getValue(idleTimesByPosition, fetchPosition() + 1).plus(duration));
    }

    void rebootHost() {
        hostBootCount.incrementAndGet();
    }

    /** Applies to the following batches. */
    void setWorkerClockOffset(Duration offset) {
        workerOffsetsByPosition.put(fetchPosition() + 1, offset);
    }

    /** Later batches give another type of item. */
    void rollBackLog(int position) {
        batches.subList(position, batches.size()).clear();
        incarnationStarts.add(new QualifiedPosition(position + 1L, FIRST_INCARNATION + incarnationStarts.size()));
    }

    /** Acts like an accepted rollback that has lost no batch. */
    void skipPositions(int count) {
        incarnationStarts.add(new QualifiedPosition(fetchPosition() + 1, QualifiedPosition.LOST_INCARNATION));
        appendEmptyBatches(count);
        rollBackLog(batches.size());
    }

    /** Activates one jar with {@code contents}, just after the last batch. */
    void deployPlugins(String contents) throws IOException {
        Path jar = directory.root().resolve("upload/rules.jar");
        DurableFiles.replaceFile(jar, contents);
        String version = PluginProtocol.computeVersion(
                List.of(new PluginProtocol.Jar("rules.jar", contents.length(), FileDigests.computeSha256(jar))));
        DurableFiles.copyFile(jar, directory.root().resolve(version));
        advanceTime(Duration.ofMillis(10));
        long position = fetchPosition();
        rolloutStarts.add(new RolloutStart(
                rolloutStarts.size() + 1L,
                version,
                position,
                position,
                fetchHead().wallClockMillis()));
    }

    /** Acts like a rollback that has lost the log's record of the last deployment, and the positions above {@code keptPosition}. */
    void loseLastRolloutStart(long keptPosition) {
        RolloutStart lost = rolloutStarts.removeLast();
        rolloutStarts.add(new RolloutStart(lost.number(), lost.version(), keptPosition, fetchPosition(), 0));
    }

    /** Returns the true time of the batch at {@code position}. */
    Instant getTime(long position) {
        return startTime.plus(batchInterval.multipliedBy(position)).plus(getValue(idleTimesByPosition, position));
    }

    Instant getCurrentTime() {
        return getTime(fetchPosition() + 1).minus(batchInterval);
    }

    SortedMap<Long, Resource> replayBatches(long position) {
        var resources = new TreeMap<Long, Resource>();
        batches.stream()
                .limit(position)
                .flatMap(List::stream)
                .forEach(delta -> resources
                        .computeIfAbsent(delta.resourceId().value(), _ -> Resource.createInitial(delta.resourceId()))
                        .apply(delta));
        return resources;
    }

    AuditRecord createRecord(int position, IntPredicate isPartitionIncluded) {
        var deltas = new ByteWriter();
        batches.get(position - 1).stream()
                .filter(delta -> isPartitionIncluded.test(WORLD.getPartition(delta.resourceId())))
                .forEach(delta -> ResourceDelta.CODEC.write(deltas, delta));
        return new AuditRecord(
                position,
                getTime(position)
                        .plus(getValue(workerOffsetsByPosition, position))
                        .toEpochMilli(),
                deltas.toByteArray());
    }

    @Override
    public int getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public WorldSettings getWorld() {
        return world;
    }

    long fetchPosition() {
        return batches.size();
    }

    @Override
    public LogHead fetchHead() {
        return new LogHead(
                fetchPosition(),
                getCurrentTime().plus(logClockOffset).toEpochMilli(),
                List.copyOf(incarnationStarts),
                List.copyOf(rolloutStarts),
                getCurrentTime().toEpochMilli(),
                logClockOffset.toMillis());
    }

    @Override
    public List<ArrivalTime> fetchArrivalTimes(long afterPosition, long endPosition) {
        return LongStream.rangeClosed(Math.max(afterPosition, trimmedArrivalPosition) + 1, endPosition)
                .filter(logOffsetsByPosition::containsKey)
                .mapToObj(position -> {
                    long offsetMillis = getValue(logOffsetsByPosition, position).toMillis();
                    long millis = getTime(position).toEpochMilli() + offsetMillis;
                    return new ArrivalTime(
                            position - 1, millis, offsetMillis, offsetMillis != 0 && !startsWithLogClockOffset);
                })
                .toList();
    }

    @Override
    public Set<Long> readErasedPlayerIds() {
        return ErasedPlayers.readFrom(readResource(ErasedPlayers.COUNTER_ID), this::readResource)
                .playerIds();
    }

    @Override
    public HostTime readHostTime() {
        Instant now = getCurrentTime();
        return new HostTime(
                now.plus(hostClockOffset).toEpochMilli(),
                "boot-" + hostBootCount.get(),
                Duration.between(startTime, now).toMillis());
    }

    @Override
    public Optional<PluginActivation> findUnrecordedPlugins(LogHead head, PluginActivation known) {
        return Optional.empty();
    }

    @Override
    public void copyPlugins(String version, Path outputDirectory) {
        if (areJarsUnavailable) {
            throw new ClusterException("no node has the plug-ins");
        }
        DurableFiles.copyFile(directory.root().resolve(version), outputDirectory.resolve("rules.jar"));
    }

    @Override
    public StoreAdminProtocol.AuditPage readChanges(StoreAdminProtocol.ReadChanges request) {
        onRead.run();
        if (request.afterPosition() < unavailablePosition) {
            throw new ClusterException("only an unavailable copy may have the changes");
        }
        if (request.afterPosition() < unconfirmedPosition) {
            throw new ClusterException("no majority of copies agrees", new UnconfirmedRecordsException("unconfirmed"));
        }
        int endPosition = (int) Math.min(request.endPosition(), request.afterPosition() + 4);
        return new StoreAdminProtocol.AuditPage(
                IntStream.rangeClosed((int) request.afterPosition() + 1, endPosition)
                        .mapToObj(position -> createRecord(position, partition -> partition == request.partition()))
                        .filter(record -> record.deltas().length > 0)
                        .toList(),
                endPosition,
                trimmedPosition,
                Optional.of(AuditQuery.ofPositions(endPosition, request.endPosition()))
                        .filter(_ -> endPosition < request.endPosition()));
    }

    @Override
    public Manifest writeFullBackup(Path outputDirectory, QualifiedPosition predecessor) throws IOException {
        onFullBackup.run();
        LogHead head = fetchHead();
        long position = BackupWriter.findInterruptedBackup(outputDirectory, directory)
                .map(Manifest::getPosition)
                .orElse(head.position());
        var snapshot = new Snapshot(
                this,
                world,
                position,
                head,
                readHostTime(),
                replayBatches(position).values());
        return new BackupWriter(snapshot, directory, 1 << 20, 2, (_, _, _) -> {}).writeBackup(outputDirectory);
    }

    @Override
    public int getThreadCount() {
        return 3;
    }

    private static Duration getValue(NavigableMap<Long, Duration> valuesByPosition, long position) {
        return valuesByPosition.headMap(position, true).sequencedValues().getLast();
    }

    private record Snapshot(
            ChangeSource source,
            WorldSettings world,
            long position,
            LogHead head,
            HostTime hostTime,
            Collection<Resource> resources)
            implements WorldSnapshot {
        @Override
        public int getClusterVersion() {
            return source.getClusterVersion();
        }

        @Override
        public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
            return new StoreAdminProtocol.ExportPage(
                    streamResources(partition).map(ResourceImage::of).toList(), Optional.empty());
        }

        @Override
        public ItemCounter.Subtotal countItems(int partition) {
            var counter = new ItemCounter();
            streamResources(partition).forEach(counter::addResource);
            return counter.toSubtotal();
        }

        @Override
        public void copyPlugins(Path outputDirectory) {
            if (!head.rolloutStarts().isEmpty()) {
                source.copyPlugins(head.rolloutStarts().getLast().version(), outputDirectory);
            }
        }

        @Override
        public long getRolloutNumber() {
            return head.rolloutStarts().size();
        }

        private Stream<Resource> streamResources(int partition) {
            return resources.stream().filter(resource -> world.getPartition(resource.getId()) == partition);
        }
    }
}
