package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.peer.PeerProtocol.ReadRecords;
import dev.wildhearth.chunkstore.peer.PeerProtocol.Records;
import dev.wildhearth.chunkstore.peer.PeerProtocol.Response;
import dev.wildhearth.runtime.NodeId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one partition's audit trail from peers, and prefetches one page while the caller applies the previous one. */
final class AuditPageReader {
    /** Calls {@code callback} exactly once. */
    interface RequestSender {
        void sendRequest(NodeId peer, ReadRecords request, Consumer<Response> callback);
    }

    /** One request, whose response and reader may arrive in either order. */
    private static final class Fetch {
        final NodeId peer;
        final long afterPosition;

        @Nullable
        Response response;

        @Nullable
        Consumer<Response> callback;

        Fetch(NodeId peer, long afterPosition) {
            this.peer = peer;
            this.afterPosition = afterPosition;
        }
    }

    private final RequestSender sender;
    private final int partition;
    private final int pageBytes;
    private @Nullable Fetch prefetch;

    AuditPageReader(RequestSender sender, int partition, int pageBytes) {
        this.sender = sender;
        this.partition = partition;
        this.pageBytes = pageBytes;
    }

    /** Passes {@code peer}'s page after {@code afterPosition} to {@code callback}, possibly before it returns. */
    void readPage(NodeId peer, long afterPosition, Consumer<Response> callback) {
        Fetch fetch = prefetch != null && prefetch.peer.equals(peer) && prefetch.afterPosition == afterPosition
                ? prefetch
                : startFetch(peer, afterPosition);
        prefetch = null;
        fetch.callback = callback;
        deliverIfReady(fetch);
    }

    private Fetch startFetch(NodeId peer, long afterPosition) {
        var fetch = new Fetch(peer, afterPosition);
        sender.sendRequest(peer, new ReadRecords(partition, afterPosition, pageBytes), response -> {
            fetch.response = response;
            deliverIfReady(fetch);
        });
        return fetch;
    }

    private void deliverIfReady(Fetch fetch) {
        Response response = fetch.response;
        Consumer<Response> callback = fetch.callback;
        if (response == null || callback == null) {
            return;
        }
        if (response instanceof Records page && !page.isLast() && page.endPosition() > fetch.afterPosition) {
            prefetch = startFetch(fetch.peer, page.endPosition());
        }
        callback.accept(response);
    }
}
