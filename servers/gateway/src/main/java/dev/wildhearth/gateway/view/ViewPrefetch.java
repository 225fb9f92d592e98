package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Subscribes to the chunks that a client holds before it logs in, so that its view continues without a gap. */
public final class ViewPrefetch {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    /** A store that is slower than this delays the view, but not the login. */
    private static final int MAX_POLL_COUNT = 30;

    private record HeldChunk(ChunkEntry entry, long clientVersion) {}

    private final ChunkCache cache;
    private final EventLoop loop;
    private final ViewAllowance allowance;
    private final Runnable onReady;
    private final List<HeldChunk> chunks = new ArrayList<>();
    private int pollCount;
    private boolean isClosed;

    /** Uses those of {@code knownChunks} that are in the view around {@code center}. Runs {@code onReady} later, once. */
    public ViewPrefetch(
            ViewService service,
            EventLoop loop,
            ResourceId center,
            int radiusChunks,
            List<ChunkVersion> knownChunks,
            ViewAllowance allowance,
            Runnable onReady) {
        cache = service.getChunkCache();
        this.loop = loop;
        this.allowance = allowance;
        this.onReady = onReady;
        ChunkSquare view = service.createSquare(center, radiusChunks);
        knownChunks.stream()
                .filter(known -> view.contains(known.getChunkX(), known.getChunkZ()) && known.getVersion() >= 0)
                .limit(allowance.hasRemaining() ? view.getChunkCount() : 0)
                .forEach(known -> {
                    allowance.chargeSubscription();
                    ChunkEntry entry = cache.retainEntry(ResourceId.ofChunk(known.getChunkX(), known.getChunkZ()));
                    chunks.add(new HeldChunk(entry, known.getVersion()));
                });
        loop.execute(this::fetchChunks);
    }

    public void close() {
        isClosed = true;
        chunks.forEach(chunk -> cache.releaseEntry(chunk.entry()));
        chunks.clear();
    }

    private void fetchChunks() {
        if (isClosed) {
            return;
        }
        boolean isComplete = true;
        for (HeldChunk chunk : chunks) {
            if (!cache.hasReached(chunk.entry(), 0)) {
                isComplete = false;
                if (cache.hasFetchCapacity()) {
                    cache.fetchUnlessCurrent(chunk.entry(), chunk.clientVersion(), allowance);
                }
            }
        }
        if (isComplete || ++pollCount == MAX_POLL_COUNT) {
            onReady.run();
        } else {
            loop.schedule(POLL_INTERVAL, this::fetchChunks);
        }
    }
}
