package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** A commit log in memory, and the world that its records produce. */
final class ModelLog {
    private static final int ALL_PARTITIONS = -1;

    /** An entry without deltas is a marker of {@code markedPartition}. */
    private record Entry(long position, Map<Integer, byte[]> deltasByPartition, int markedPartition) {
        Entry(long position, Map<Integer, byte[]> deltasByPartition) {
            this(position, deltasByPartition, ALL_PARTITIONS);
        }
    }

    /** The reasons for which stores have asked to stop each partition. */
    final Map<Integer, PartitionHistory.StopReason> stopReasons = new TreeMap<>();

    /** The last edit, as a worker's reply has it. */
    CommittedDelta lastDelta;

    private final WorldSettings world;
    private final List<Entry> entries = new ArrayList<>();
    private final SortedMap<ResourceId, Resource> resources = new TreeMap<>();
    private final Map<ResourceId, TreeMap<Long, Long>> versionsByPosition = new HashMap<>();
    private final Map<Long, Map.Entry<Integer, LoadStep>> loadStepsByPosition = new HashMap<>();
    private long truncatedPosition;

    ModelLog(WorldSettings world) {
        this.world = world;
    }

    /** Commits one edit, whose wall-clock time equals its position, and returns that position. */
    long commitEdit(ResourceId id, Mutation... mutations) {
        return commitEdit(id, new ResourceDelta.Cause(id.isChunk() ? 0 : id.getPlayerId(), 0, 1, 1), mutations);
    }

    long commitEdit(ResourceId id, ResourceDelta.Cause cause, Mutation... mutations) {
        Resource resource = resources.computeIfAbsent(id, Resource::createInitial);
        var delta = new ResourceDelta(id, resource.getVersion() + 1, new FencingToken(1), cause, List.of(mutations));
        lastDelta = new CommittedDelta(delta, resource instanceof Chunk chunk ? chunk.getBlockVersion() : 0);
        resource.apply(delta);
        entries.add(new Entry(getPosition() + 1, Map.of(world.getPartition(id), ResourceDelta.CODEC.encode(delta))));
        versionsByPosition.computeIfAbsent(id, _ -> new TreeMap<>()).put(getPosition(), delta.version());
        return getPosition();
    }

    long appendMarker() {
        entries.add(new Entry(getPosition() + 1, Map.of()));
        return getPosition();
    }

    /** Appends a load step, which the model's resources do not reflect. */
    void appendLoadStep(int partition, LoadStep step, LongConsumer callback) {
        loadStepsByPosition.put(appendMarker(), Map.entry(partition, step));
        callback.accept(getPosition());
    }

    void truncateTo(long position) {
        truncatedPosition = Math.max(truncatedPosition, position);
    }

    long getPosition() {
        return entries.size();
    }

    Resource copyResource(ResourceId id) {
        return ResourceImage.of(resources.getOrDefault(id, Resource.createInitial(id)))
                .toResource();
    }

    Set<ResourceId> getWrittenIds() {
        return resources.keySet();
    }

    long getVersionAt(ResourceId id, long position) {
        Map.Entry<Long, Long> version =
                versionsByPosition.getOrDefault(id, new TreeMap<>()).floorEntry(position);
        return version == null ? 0 : version.getValue();
    }

    /** One store's feed. */
    final class Feed implements RecordFeed, ComparisonLog {
        private static final int ENTRIES_PER_POLL = 100;

        final Map<Integer, Long> flushedPositions = new TreeMap<>();

        /** By partition: the end of the log at the last {@link #reportLost}. The real log keeps only later records. */
        final Map<Integer, Long> lossPositions = new TreeMap<>();

        IntConsumer mismatchListener = _ -> {};
        /** The number of the log's last positions that the feed withholds. */
        long lagPositionCount;

        boolean isStalled;
        boolean isPaused;

        private final EventLoop loop;
        final Listener listener;
        private final Map<Integer, Long> positions = new TreeMap<>();

        Feed(EventLoop loop, Listener listener) {
            this.loop = loop;
            this.listener = listener;
            loop.scheduleRepeating(Duration.ofMillis(2), () -> {
                if (!isStalled && !isPaused) {
                    List.copyOf(positions.keySet()).forEach(this::deliverEvents);
                }
            });
        }

        @Override
        public void followPartition(int partition, long position) {
            positions.put(partition, position);
        }

        @Override
        public void unfollowPartition(int partition) {
            positions.remove(partition);
        }

        @Override
        public long getLogPosition() {
            return getPosition();
        }

        @Override
        public void setPaused(boolean newIsPaused) {
            isPaused = newIsPaused;
        }

        @Override
        public void reportFlushed(int partition, long position) {
            flushedPositions.put(partition, position);
        }

        @Override
        public void reportUnverified(int partition, long position) {
            flushedPositions.remove(partition);
        }

        @Override
        public ComparisonLog getComparisonLog() {
            return this;
        }

        @Override
        public void appendPartitionMarker(int partition, boolean evictsFences, LongConsumer callback) {
            var marker = new Entry(getPosition() + 1, Map.of(), partition);
            entries.add(marker);
            loop.execute(() -> callback.accept(marker.position()));
        }

        @Override
        public void reportAssessment(
                int partition,
                long branchPosition,
                long markerPosition,
                Optional<PartitionHistory.StopReason> stopReason) {
            stopReason.ifPresent(reason -> stopReasons.put(partition, reason));
        }

        @Override
        public void setMismatchListener(IntConsumer newListener) {
            mismatchListener = newListener;
        }

        @Override
        public void reportLost(int partition) {
            flushedPositions.remove(partition);
            lossPositions.put(partition, getPosition());
        }

        private void deliverEvents(int partition) {
            long position = positions.get(partition);
            if (position < truncatedPosition) {
                positions.remove(partition);
                reportLost(partition);
                listener.onTruncated(partition);
                return;
            }
            long endPosition = Math.clamp(getPosition() - lagPositionCount, position, position + ENTRIES_PER_POLL);
            positions.put(partition, endPosition);
            for (Entry entry : entries.subList((int) position, (int) endPosition)) {
                Map.Entry<Integer, LoadStep> loadStep = loadStepsByPosition.get(entry.position());
                if (loadStep != null) {
                    if (loadStep.getKey() == partition) {
                        listener.onLoadStep(partition, entry.position(), loadStep.getValue());
                    }
                } else if (entry.deltasByPartition().isEmpty()
                        && (entry.markedPartition() == ALL_PARTITIONS || entry.markedPartition() == partition)) {
                    listener.onMarker(partition, entry.position());
                } else if (entry.deltasByPartition().containsKey(partition)) {
                    listener.onRecord(
                            partition,
                            entry.position(),
                            entry.position(),
                            entry.deltasByPartition().get(partition));
                }
            }
            listener.onWatermark(partition, endPosition);
        }
    }
}
