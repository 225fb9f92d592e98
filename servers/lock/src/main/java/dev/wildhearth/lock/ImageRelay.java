package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.lock.LeaseProtocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps each {@link CarriedImage} on the leader until its release applies, and attaches it to the resulting grant. */
final class ImageRelay {
    static final long MAX_BYTES = 4 << 20;

    private static final int OVERHEAD_BYTES = 200;

    /** Oldest first. The size limit also removes the images of releases that were never proposed. */
    private final Long2ObjectLinkedOpenHashMap<CarriedImage> imagesByReleasedToken =
            new Long2ObjectLinkedOpenHashMap<>();

    /** Empty between commands. */
    private final Long2ObjectMap<CarriedImage> imagesByGrantedToken = new Long2ObjectOpenHashMap<>();

    private long totalBytes;

    void addImage(CarriedImage image) {
        totalBytes += computeBytes(image)
                - computeBytes(imagesByReleasedToken.put(image.token().value(), image));
        while (totalBytes > MAX_BYTES) {
            totalBytes -= computeBytes(imagesByReleasedToken.removeFirst());
        }
    }

    void onLeaseTransferred(long releasedToken, long grantedToken) {
        CarriedImage image = imagesByReleasedToken.get(releasedToken);
        if (image != null) {
            imagesByGrantedToken.put(grantedToken, image);
        }
    }

    /** Returns {@code events}, with the images of those grants that the current command has made. */
    LeaseProtocol.Response attachImages(LeaseProtocol.EventBatch events) {
        if (imagesByGrantedToken.isEmpty()) {
            return events;
        }
        List<LeaseProtocol.Handover> handovers = new ArrayList<>();
        for (int index = 0; index < events.tokens().length; index++) {
            CarriedImage image = imagesByGrantedToken.get(events.tokens()[index]);
            if (image != null && events.kinds()[index] != LeaseProtocol.REVOCATION_REQUESTED) {
                handovers.add(new LeaseProtocol.Handover(index, image));
            }
        }
        return handovers.isEmpty() ? events : new LeaseProtocol.EventsWithImages(events, handovers);
    }

    void onRequestsApplied(LeaseProtocol.RequestBatch batch) {
        imagesByGrantedToken.clear();
        for (int index = 0; index < batch.tokens().length && !imagesByReleasedToken.isEmpty(); index++) {
            totalBytes -= computeBytes(imagesByReleasedToken.remove(batch.tokens()[index]));
        }
    }

    private static long computeBytes(@Nullable CarriedImage image) {
        return image == null ? 0 : OVERHEAD_BYTES + image.image().getByteCount();
    }
}
