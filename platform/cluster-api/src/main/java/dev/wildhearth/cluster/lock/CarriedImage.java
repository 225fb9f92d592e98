package dev.wildhearth.cluster.lock;

import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceImage;

/**
 * A resource's committed contents at the end of the lease with {@code token}. It travels from the holder to its
 * successor outside the replicated state, and may be dropped anywhere on the way.
 */
public record CarriedImage(FencingToken token, ResourceImage image) {
    public static final int MAX_BYTES = 16 << 10;

    public CarriedImage {
        if (image.getByteCount() > MAX_BYTES) {
            throw new IllegalArgumentException("image is too large: resourceId=%s byteCount=%d maxBytes=%d"
                    .formatted(image.resourceId(), image.getByteCount(), MAX_BYTES));
        }
    }
}
