package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Paces all {@link PartitionCopy} instances of a store. Each source has a {@link CopyRate}, which follows the round trip
 * of pings on a separate connection. Like a player's message, a ping waits in both event loops and in the network.
 */
public final class CopyPacer {
    private static final Duration PING_INTERVAL = Duration.ofMillis(25);

    /** A source that has sent no page for this long is forgotten, with its rate. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

    private final class Source {
        final CopyRate rate = new CopyRate();
        final CopyThrottle throttle = new CopyThrottle(loop, rate.getBytesPerSecond());
        long lastPageNanos = loop.getMonotonicNanos();
    }

    private final EventLoop loop;
    private final PeerClient pingClient;
    private final CopyThrottle totalThrottle;
    private final Map<NodeId, Source> sources = new TreeMap<>();

    public CopyPacer(StoreContext context) {
        loop = context.getLoop();
        pingClient = new PeerClient(context);
        totalThrottle = new CopyThrottle(loop, context.settings().copyBytesPerSecond());
    }

    /** Counts a page of {@code byteCount} bytes, and returns the delay before its copy may request the next one. */
    public Duration reserveBytes(NodeId peer, long byteCount) {
        Source source = sources.get(peer);
        if (source == null) {
            source = new Source();
            sources.put(peer, source);
            sendPing(peer, source);
        }
        source.lastPageNanos = loop.getMonotonicNanos();
        source.rate.recordPage(byteCount);
        return Collections.max(List.of(source.throttle.reserveBytes(byteCount), totalThrottle.reserveBytes(byteCount)));
    }

    private void sendPing(NodeId peer, Source source) {
        long startNanos = loop.getMonotonicNanos();
        if (startNanos - source.lastPageNanos > IDLE_TIMEOUT.toNanos()) {
            sources.remove(peer);
            return;
        }
        pingClient.sendRequest(peer, new PeerProtocol.Ping(), response -> {
            long nowNanos = loop.getMonotonicNanos();
            if (response instanceof PeerProtocol.Pong) {
                source.rate.recordRoundTrip(nowNanos - startNanos, nowNanos);
                source.throttle.setBytesPerSecond(source.rate.getBytesPerSecond());
            }
            loop.schedule(PING_INTERVAL, () -> sendPing(peer, source));
        });
    }
}
