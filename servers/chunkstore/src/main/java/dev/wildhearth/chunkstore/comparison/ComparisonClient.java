package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Request;
import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Response;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends {@link ComparisonProtocol} requests, and reports any failure as {@link ComparisonProtocol.Unavailable}. */
public final class ComparisonClient {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext node;
    private final Map<NodeId, StoreCaller<Request, Response>> callers = new TreeMap<>();

    /** The peers whose last request failed. Only a background request waits for them, until one is answered. */
    private final Set<NodeId> silentPeers = new HashSet<>();

    private final Set<NodeId> checkedPeers = new HashSet<>();

    public ComparisonClient(NodeContext node) {
        this.node = node;
    }

    /** Sends {@code request} to all {@code peers}. {@code callback} never runs inside this call. */
    public void sendRequests(List<NodeId> peers, Request request, Consumer<Map<NodeId, Response>> callback) {
        var responses = new TreeMap<NodeId, Response>();
        if (peers.isEmpty()) {
            node.loop().execute(() -> callback.accept(responses));
        }
        for (NodeId peer : peers) {
            Consumer<Response> onResponse = response -> {
                responses.put(peer, response);
                if (responses.size() == peers.size()) {
                    callback.accept(responses);
                }
            };
            if (silentPeers.contains(peer)) {
                checkPeerAvailability(peer, request.partition());
                node.loop().execute(() -> onResponse.accept(new ComparisonProtocol.Unavailable()));
            } else {
                sendRequest(peer, request, onResponse);
            }
        }
    }

    private void checkPeerAvailability(NodeId peer, int partition) {
        if (checkedPeers.add(peer)) {
            sendRequest(peer, new ComparisonProtocol.CheckAvailability(partition), _ -> checkedPeers.remove(peer));
        }
    }

    private void sendRequest(NodeId peer, Request request, Consumer<Response> callback) {
        callers.computeIfAbsent(peer, _ -> new StoreCaller<>(node, peer, ComparisonProtocol.PROTOCOL, RESPONSE_TIMEOUT))
                .sendRequest(
                        request,
                        response -> {
                            silentPeers.remove(peer);
                            callback.accept(response);
                        },
                        _ -> {
                            silentPeers.add(peer);
                            callback.accept(new ComparisonProtocol.Unavailable());
                        });
    }
}
