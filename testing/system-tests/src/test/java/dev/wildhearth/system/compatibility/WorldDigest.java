package dev.wildhearth.system.compatibility;

import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;

/** Describes every stored resource by one line, which does not depend on when a store compacted its block changes. */
final class WorldDigest {
    private static final int CHUNK_BLOCK_COUNT = 65_536;

    private WorldDigest() {}

    static List<String> describeResources(AdminSession session, NodeId store, long markerPosition) {
        var resources = new ArrayList<Resource>();
        for (int partition = 0; partition < session.getWorld().partitionCount(); partition++) {
            session.getStoreClient()
                    .exportPartition(store, partition, markerPosition, image -> resources.add(image.toResource()))
                    .join();
        }
        return resources.stream()
                .map(resource -> "%s version=%d state=%x custom_data=%x blocks=%x"
                        .formatted(
                                resource.getId(),
                                resource.getVersion(),
                                computeChecksum(
                                        resource instanceof Chunk chunk
                                                ? ResourceImage.encodeStateWithoutBlocks(chunk)
                                                : ResourceImage.encodeState(resource)),
                                computeChecksum(ResourceImage.encodeCustomData(resource)),
                                resource instanceof Chunk
                                        ? hashBlocks((Chunk) session.readResource(resource.getId()))
                                        : 0))
                .toList();
    }

    private static long hashBlocks(Chunk chunk) {
        long hash = 0;
        for (int blockIndex = 0; blockIndex < CHUNK_BLOCK_COUNT; blockIndex++) {
            hash = hash * 1_000_003 + chunk.getBlock(blockIndex);
        }
        return hash;
    }

    private static long computeChecksum(byte[] bytes) {
        var checksum = new CRC32();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
