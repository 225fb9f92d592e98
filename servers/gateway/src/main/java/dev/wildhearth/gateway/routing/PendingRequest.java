package dev.wildhearth.gateway.routing;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** A request in a {@link RequestQueue}, which may be transmitted many times. */
public abstract class PendingRequest {
    /** The low bits of a request id count transmissions, and the others identify the request. */
    static final int TRANSMISSION_BITS = 8;

    static final int PREFETCH_PASS_COUNT = 2;

    ResourceId anchorChunk;
    boolean isRedirected;
    boolean wasUnanswered;

    /** Identifies the request in its {@link RequestRouter}. */
    long key;

    /** The id of the transmission that awaits a reply, or 0. */
    long currentRequestId;

    int transmissionCount;

    @Nullable
    RequestQueue queue;

    /** The final reply, held until all earlier requests have theirs. */
    @Nullable
    PlayerReply finalReply;

    protected PendingRequest(ResourceId anchorChunk) {
        this.anchorChunk = anchorChunk;
    }

    /** Returns whether a worker has failed or timed out while it had this request. */
    protected final boolean wasUnanswered() {
        return wasUnanswered;
    }

    /** Creates one transmission, which is routed by {@code routingChunk}. */
    protected abstract PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected);

    /**
     * Loads what {@link #onFinalReply} uses into the processor's cache, so that the cache misses of a batch of replies
     * overlap. Pass 1 follows the references that pass 0 has loaded. It changes nothing, and its result is meaningless.
     */
    protected long prefetchReply(PlayerReply reply, int pass) {
        return 0;
    }

    /** Receives the first reply that is neither a retry nor a redirect. */
    protected abstract void onFinalReply(PlayerReply reply);
}
