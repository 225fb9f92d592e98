package dev.wildhearth.gateway.view;

import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that this gateway's players hold. An entry stays subscribed while it is referenced. Its contents are
 * needed only for snapshots, so {@link ContentCache} may evict them, and they are fetched again on demand.
 */
final class ChunkCache {
    /** Keeps the queues of stores short, so that logins and deltas do not wait behind bulk loads. */
    private static final int MAX_OUTSTANDING_FETCHES = 512;

    /** A fetch counts as outstanding only in its own period, so that an unavailable partition blocks no other. */
    private static final long FETCH_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;
    private final EditSequencer sequencer;
    private final ViewSource source;
    private final ViewHistory history;
    private final WorldSettings world;
    private final ContentCache contents;
    private final Long2ObjectMap<ChunkEntry> entries = new Long2ObjectOpenHashMap<>();

    /**
     * By partition, the highest position of a removed entry. New subscriptions start there, so a chunk never returns to
     * an older version. No client's cursor affects a subscription.
     */
    private final long[] positionFloors;

    private final Metrics.Gauge entryGauge;
    private final Metrics.Counter fetchCounter;
    private long fetchPeriod;
    private int outstandingFetchCount;

    ChunkCache(
            NodeContext context,
            ViewSettings settings,
            WorldSettings world,
            EditSequencer sequencer,
            ViewHistory history) {
        this.history = history;
        this.loop = context.loop();
        this.sequencer = sequencer;
        source = sequencer.getSource();
        this.world = world;
        contents = new ContentCache(settings.cacheBytes(), context.metrics());
        positionFloors = new long[world.partitionCount()];
        entryGauge = context.metrics().getGauge("gateway_subscribed_chunks", "Chunks that players hold");
        fetchCounter = context.metrics().getCounter("gateway_chunk_fetches_total", "Snapshots requested from stores");
    }

    ContentCache getContentCache() {
        return contents;
    }

    ChunkEntry retainEntry(ResourceId chunkId) {
        ChunkEntry entry = entries.get(chunkId.value());
        if (entry == null) {
            entry = new ChunkEntry(chunkId);
            entries.put(chunkId.value(), entry);
            entryGauge.set(entries.size());
        }
        entry.referenceCount++;
        return entry;
    }

    @Nullable
    ChunkEntry findEntry(ResourceId chunkId) {
        return entries.get(chunkId.value());
    }

    void releaseEntry(ChunkEntry entry) {
        if (--entry.referenceCount > 0) {
            return;
        }
        entries.remove(entry.chunkId.value());
        entryGauge.set(entries.size());
        if (entry.isSubscribed) {
            sequencer.unsubscribe(entry.chunkId);
            finishFetch(entry);
            contents.evictContents(entry);
            int partition = world.getPartition(entry.chunkId);
            positionFloors[partition] = Math.max(positionFloors[partition], entry.getPosition());
        }
    }

    /** The cursor rule: returns whether {@code entry} has every change up to {@code minPosition}, and so may be shown. */
    boolean hasReached(ChunkEntry entry, long minPosition) {
        return entry.getBlockVersion() != ChunkEntry.UNKNOWN_VERSION
                && !history.hasDecisionAfter(entry.chunkId, entry.seenDecisionCount)
                && sequencer.getWatermark(entry.chunkId) >= minPosition;
    }

    /** See {@link EditSequencer#isSettled}. Returns false before the first event. */
    boolean isSettled(ChunkEntry entry) {
        if (entry.getBlockVersion() == ChunkEntry.UNKNOWN_VERSION) {
            return false;
        }
        if (!entry.hasSettled) {
            entry.hasSettled = sequencer.hasPublished(entry.chunkId, entry.settlePosition);
        }
        return entry.hasSettled || sequencer.getFrontier().isLagging(entry.chunkId);
    }

    @Nullable
    ChunkContents findContents(ChunkEntry entry) {
        return contents.findContents(entry);
    }

    boolean hasFetchCapacity() {
        advanceFetchPeriod();
        return outstandingFetchCount < MAX_OUTSTANDING_FETCHES;
    }

    /** Requests the contents of {@code entry}, unless they are cached or already requested. */
    void fetchContents(ChunkEntry entry, ViewAllowance allowance) {
        if (entry.fetchPeriod == ChunkEntry.NOT_FETCHING && findContents(entry) == null) {
            startFetch(entry, allowance);
        }
    }

    /**
     * Like {@link #fetchContents}, for a client that has {@code clientVersion}. Most chunks of a reconnecting client were
     * never edited, and a store confirms that without reading their terrain.
     */
    void fetchUnlessCurrent(ChunkEntry entry, long clientVersion, ViewAllowance allowance) {
        if (clientVersion == 0 && !entry.isSubscribed) {
            source.subscribeToEditedBlocks(entry.chunkId, registerFetch(entry), position -> {
                finishFetch(entry);
                startSettling(entry, position);
                entry.confirmUnedited(position);
            });
        } else if (clientVersion != entry.getBlockVersion()) {
            fetchContents(entry, allowance);
        }
    }

    /** Like {@link #fetchContents}, for contents that include the containers. Repeat it until they are cached. */
    void fetchContainers(ChunkEntry entry, ViewAllowance allowance) {
        if (entry.needsContainers) {
            fetchContents(entry, allowance);
        } else if (!sequencer.hasQueuedSnapshot(entry.chunkId)) {
            // A queued snapshot has no containers, and would be taken for the answer.
            entry.needsContainers = true;
            finishFetch(entry);
            startFetch(entry, allowance);
        }
    }

    /** Requests the snapshot that sets {@code entry.entities}. Repeat it until then. */
    void fetchEntities(ChunkEntry entry, ViewAllowance allowance) {
        if (!entry.needsEntities && !sequencer.hasQueuedSnapshot(entry.chunkId)) {
            entry.needsEntities = true;
            finishFetch(entry);
            startFetch(entry, allowance);
        }
    }

    /** Returns the lowest log position that the fetch may return. */
    private long registerFetch(ChunkEntry entry) {
        advanceFetchPeriod();
        outstandingFetchCount++;
        fetchCounter.increment();
        entry.fetchPeriod = fetchPeriod;
        if (entry.isSubscribed) {
            // It started at the floor of its time. A higher position would interrupt the deltas of its viewers.
            return entry.getPosition();
        }
        entry.isSubscribed = true;
        entry.seenDecisionCount = history.getDecisionCount();
        return positionFloors[world.getPartition(entry.chunkId)];
    }

    private void startFetch(ChunkEntry entry, ViewAllowance allowance) {
        allowance.chargeFetch();
        long minPosition = registerFetch(entry);
        if (entry.needsContainers || entry.needsEntities) {
            source.subscribe(entry.chunkId, minPosition);
        } else {
            source.subscribeToBlocks(entry.chunkId, minPosition);
        }
    }

    void applySnapshot(ResourceImage image, long position) {
        ChunkEntry entry = entries.get(image.resourceId().value());
        finishFetch(entry);
        ResourceImage.BlockState state = image.readBlockState();
        startSettling(entry, position);
        entry.applySnapshot(state, position);
        if (entry.needsEntities) {
            entry.entities = Objects.requireNonNullElseGet(entry.entities, () -> new ChunkEntities(entry));
            entry.entities.applySnapshot((Chunk) image.toResource());
        }
        contents.putContents(entry, image, state.blockChanges());
    }

    /** Returns the state of a subscribed chunk, if its containers are cached. */
    @Nullable
    Chunk findChunk(ResourceId chunkId) {
        ChunkContents cached = entries.get(chunkId.value()).contents;
        return cached != null && cached.hasContainers() ? cached.getChunk() : null;
    }

    void discardVersions(ResourceId chunkId) {
        ChunkEntry entry = entries.get(chunkId.value());
        entry.discardVersions();
        entry.seenDecisionCount = history.getDecisionCount();
    }

    void applyDelta(ResourceDelta delta, long position) {
        ChunkEntry entry = entries.get(delta.resourceId().value());
        if (delta.cause().isImport()) {
            // A store has the new terrain in the form of a snapshot.
            contents.evictContents(entry);
        }
        entry.applyDelta(delta, position);
        contents.applyDelta(entry, delta);
    }

    private void startSettling(ChunkEntry entry, long position) {
        entry.settlePosition = sequencer.getFrontier().recordPosition(position);
        entry.hasSettled = false;
    }

    private void finishFetch(ChunkEntry entry) {
        if (entry.fetchPeriod == fetchPeriod) {
            outstandingFetchCount--;
        }
        entry.fetchPeriod = ChunkEntry.NOT_FETCHING;
    }

    private void advanceFetchPeriod() {
        long currentPeriod = loop.getMonotonicNanos() / FETCH_PERIOD_NANOS;
        if (currentPeriod != fetchPeriod) {
            fetchPeriod = currentPeriod;
            outstandingFetchCount = 0;
        }
    }
}
