package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Sends {@link PeerProtocol} requests, and reports any failure as {@link PeerProtocol.Unavailable}. */
public final class PeerClient {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FAILURE_PENALTY = Duration.ofSeconds(20);

    private final StoreContext context;
    private final Map<NodeId, StoreCaller<PeerProtocol.Request, PeerProtocol.Response>> callers = new TreeMap<>();
    private final Map<NodeId, ArrayDeque<StoreCaller<PeerProtocol.Request, PeerProtocol.Response>>> idleBulkCallers =
            new TreeMap<>();
    private final Map<NodeId, Long> penaltyEndNanos = new TreeMap<>();
    private final Metrics.Counter receivedBytes;

    public PeerClient(StoreContext context) {
        this.context = context;
        receivedBytes = context.getMetrics()
                .getCounter("store_peer_received_bytes_total", "Bytes of rows and audit records received from peers");
    }

    /** Returns the partition's other stores. Those that failed recently come last, and the rest share the load. */
    public List<NodeId> rankPeers(int partition) {
        return rankPeers(partition, _ -> 0);
    }

    /** Like {@link #rankPeers(int)}, but prefers peers with a lower {@code load}. */
    public List<NodeId> rankPeers(int partition, ToLongFunction<NodeId> load) {
        long nowNanos = context.getLoop().getMonotonicNanos();
        var peers = new ArrayList<>(context.getPeers(partition));
        Collections.rotate(peers, partition);
        peers.sort(Comparator.comparing((NodeId peer) -> nowNanos < penaltyEndNanos.getOrDefault(peer, 0L))
                .thenComparingLong(load));
        return peers;
    }

    public void sendRequest(NodeId peer, PeerProtocol.Request request, Consumer<PeerProtocol.Response> callback) {
        callPeer(callers.computeIfAbsent(peer, this::createCaller), peer, request, callback);
    }

    /**
     * Sends {@code request} on a connection that has no other. A connection's requests are answered one at a time, so a
     * shared one would carry only one page in every two iterations of the peer's event loop.
     */
    public void sendBulkRequest(NodeId peer, PeerProtocol.Request request, Consumer<PeerProtocol.Response> callback) {
        var idleCallers = idleBulkCallers.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        var caller = idleCallers.isEmpty() ? createCaller(peer) : idleCallers.pop();
        callPeer(caller, peer, request, response -> {
            idleCallers.push(caller);
            callback.accept(response);
        });
    }

    private StoreCaller<PeerProtocol.Request, PeerProtocol.Response> createCaller(NodeId peer) {
        return new StoreCaller<>(context.node(), peer, PeerProtocol.PROTOCOL, RESPONSE_TIMEOUT);
    }

    private void callPeer(
            StoreCaller<PeerProtocol.Request, PeerProtocol.Response> caller,
            NodeId peer,
            PeerProtocol.Request request,
            Consumer<PeerProtocol.Response> callback) {
        caller.sendRequest(
                request,
                response -> {
                    receivedBytes.add(response.getPayloadBytes());
                    callback.accept(response);
                },
                _ -> {
                    penaltyEndNanos.put(peer, context.getLoop().getMonotonicNanos() + FAILURE_PENALTY.toNanos());
                    callback.accept(new PeerProtocol.Unavailable());
                });
    }
}
