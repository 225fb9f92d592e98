package dev.wildhearth.backup;

import dev.wildhearth.chunkstore.comparison.ResourceHasher;
import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Combines the pages that several copies of a partition have exported from the same start key. */
record PageVoter(WorldSettings world) {
    /** Returns each resource as {@code quorum} copies have it, or nothing if too few agree on some resource or its absence. */
    Optional<ExportPage> mergePages(List<ExportPage> pages, int quorum) {
        Optional<Long> nextKey =
                pages.stream().flatMap(page -> page.nextKey().stream()).min(Long::compare);
        var imagesByKey = new TreeMap<Long, List<ResourceImage>>();
        pages.stream()
                .flatMap(page -> page.images().stream())
                .forEach(image -> imagesByKey
                        .computeIfAbsent(image.resourceId().value(), _ -> new ArrayList<>())
                        .add(image));
        nextKey.ifPresent(key -> imagesByKey.tailMap(key).clear());
        var agreedImages = new ArrayList<ResourceImage>();
        for (List<ResourceImage> images : imagesByKey.values()) {
            Optional<ResourceImage> agreedImage = images.stream()
                    .filter(image -> images.stream()
                                    .filter(other -> haveEqualContents(image, other))
                                    .count()
                            >= quorum)
                    .findFirst();
            if (agreedImage.isEmpty() && pages.size() - images.size() < quorum) {
                return Optional.empty();
            }
            agreedImage.ifPresent(agreedImages::add);
        }
        return Optional.of(new ExportPage(agreedImages, nextKey));
    }

    /** Copies compact block changes independently, so different images may have equal contents. */
    private boolean haveEqualContents(ResourceImage first, ResourceImage second) {
        if (Arrays.equals(first.state(), second.state())
                && Arrays.equals(first.terrain(), second.terrain())
                && Arrays.equals(first.customData(), second.customData())) {
            return true;
        }
        var hasher = new ResourceHasher(world, 1, true);
        try {
            return hashImage(hasher, first).equals(hashImage(hasher, second));
        } catch (RuntimeException _) {
            // An image that cannot be decoded agrees with no other.
            return false;
        }
    }

    private static ResourceDigest hashImage(ResourceHasher hasher, ResourceImage image) {
        return hasher.hashResource(image.toResource(), image.customData());
    }
}
