package dev.wildhearth.chunkstore.feed;

import dev.wildhearth.chunkstore.cache.ChunkGenerator;
import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The contents of a bulk-loaded chunk: its terrain, and random custom data that starts with that terrain's checksum.
 */
public final class LoadedChunks {
    private static final byte[] ABSENT = new byte[0];

    private LoadedChunks() {}

    public static ResourceImage createImage(ChunkGenerator generator, LoadStep.Entry entry) {
        byte[] terrain = generator.generateTerrain(entry.chunkId());
        int chunkBytes = Math.max(entry.chunkBytes(), terrain.length + Integer.BYTES);
        byte[] padding = generator.generatePadding(entry.chunkId(), chunkBytes, terrain);
        ByteBuffer.wrap(padding).putInt(computeChecksum(terrain));
        Resource chunk = Resource.createInitial(entry.chunkId());
        chunk.apply(new Mutation.SetCustomData(GenerationPlan.PADDING_KEY, padding));
        return new ResourceImage(
                entry.chunkId(), ResourceImage.encodeState(chunk), terrain, ResourceImage.encodeCustomData(chunk));
    }

    /**
     * Replaces loaded custom data by its length and checksum, and omits terrain that is still the loaded one. A change to
     * either therefore changes the result, which is a thousandth of the size.
     */
    public static StoreAdminProtocol.ExportPage abbreviatePage(StoreAdminProtocol.ExportPage page) {
        return new StoreAdminProtocol.ExportPage(
                page.images().stream().map(LoadedChunks::abbreviateImage).toList(), page.nextKey());
    }

    private static ResourceImage abbreviateImage(ResourceImage image) {
        if (image.customData().length == 0) {
            return image;
        }
        Resource resource = new ResourceImage(image.resourceId(), ABSENT, ABSENT, image.customData()).toResource();
        byte[] padding = resource.getCustomValue(GenerationPlan.PADDING_KEY);
        if (padding.length < Integer.BYTES) {
            return image;
        }
        ByteBuffer summary =
                ByteBuffer.allocate(2 * Integer.BYTES).putInt(padding.length).putInt(computeChecksum(padding));
        resource.apply(new Mutation.SetCustomData(GenerationPlan.PADDING_KEY, summary.array()));
        boolean hasLoadedTerrain = ByteBuffer.wrap(padding).getInt() == computeChecksum(image.terrain());
        return new ResourceImage(
                image.resourceId(),
                image.state(),
                hasLoadedTerrain ? ABSENT : image.terrain(),
                ResourceImage.encodeCustomData(resource));
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
