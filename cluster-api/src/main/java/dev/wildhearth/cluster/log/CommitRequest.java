package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/** A worker's request to the leader. */
public sealed interface CommitRequest extends Idempotent {
    /** Carries an encoded {@link Submission}, which becomes a log command without being copied or decoded. */
    @Tag(0)
    record SubmitBatch(byte[] submission) implements CommitRequest {
        public SubmitBatch {
            if (submission.length > Submission.MAX_BYTES) {
                throw new IllegalArgumentException("submission is too large: byteCount=%d maxBytes=%d"
                        .formatted(submission.length, Submission.MAX_BYTES));
            }
        }
    }

    /** Commits {@code fences}, and then evicts the entries of {@code retiredFences}. */
    @Tag(1)
    record UpdateFences(SessionId sessionId, long requestNumber, List<Fence> fences, List<Fence> retiredFences)
            implements CommitRequest {
        public static final int MAX_FENCE_COUNT = 4096;

        public UpdateFences {
            if (fences.size() + retiredFences.size() > MAX_FENCE_COUNT) {
                throw new IllegalArgumentException("too many fences: fenceCount=%d maxFenceCount=%d"
                        .formatted(fences.size() + retiredFences.size(), MAX_FENCE_COUNT));
            }
        }
    }

    /** One lease's claim on a resource. */
    record Fence(ResourceId resourceId, FencingToken token) {}
}
