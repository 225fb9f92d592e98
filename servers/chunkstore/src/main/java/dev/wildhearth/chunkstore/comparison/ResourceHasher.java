package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.TerrainException;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the logical content of resources. Copies compact block changes independently, so their rows differ. Not
 * thread-safe.
 *
 * <p>Equal hashes always mean equal content. Exact hashes are also equal whenever the content is, but cost a decoding
 * of each edited chunk's blocks. The others use the encoding that a chunk has once its compaction is due and done, so
 * they may differ between copies that were written with another compaction threshold or compression library.
 */
public final class ResourceHasher {

    private final TerrainGenerator generator;
    private final int compactionBlockCount;
    private final boolean isExact;
    private final MessageDigest sha256;

    public ResourceHasher(WorldSettings world, int compactionBlockCount, boolean isExact) {
        this.compactionBlockCount = compactionBlockCount;
        this.isExact = isExact;
        generator = new TerrainGenerator(world);
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform supports SHA-256", e);
        }
    }

    /** Ignores the custom data of {@code resource}. Throws a {@link RuntimeException} if its terrain cannot be decoded. */
    public ResourceDigest hashResource(Resource resource, byte[] customDataChecksum) {
        if (resource instanceof Chunk chunk) {
            addBlocks(chunk);
            addPart(ResourceImage.encodeStateWithoutBlocks(chunk));
        } else {
            addPart(ResourceImage.encodeState(resource));
        }
        return new ResourceDigest(
                resource.getId(),
                resource.getVersion(),
                hashRow(resource.getId().value(), customDataChecksum));
    }

    /** Returns the hash of the parts added so far, {@code key} and {@code value}. */
    public long hashRow(long key, byte[] value) {
        addPart(value);
        return ByteBuffer.wrap(sha256.digest(
                        ByteBuffer.allocate(Long.BYTES).putLong(key).array()))
                .getLong();
    }

    private void addBlocks(Chunk chunk) {
        int[] changes = chunk.getBlockChanges();
        boolean usesTerrain = chunk.hasTerrain() || changes.length >= (isExact ? 1 : compactionBlockCount);
        Terrain terrain = usesTerrain ? findTerrain(chunk) : null;
        sha256.update((byte) (terrain != null ? 1 : 0));
        if (terrain == null) {
            Arrays.sort(changes);
            var encodedChanges = ByteBuffer.allocate(changes.length * Integer.BYTES);
            encodedChanges.asIntBuffer().put(changes);
            addPart(encodedChanges.array());
            return;
        }

        if (isExact) {
            addPart(terrain.encodeBlockTypes(changes));
        } else {
            addPart((changes.length == 0 ? terrain : terrain.withChanges(changes)).getEncoding());
        }
    }

    /** Returns null if the generator fails, which is no damage of the copy. */
    private @Nullable Terrain findTerrain(Chunk chunk) {
        try {
            return chunk.hasTerrain() ? chunk.getTerrain() : generator.generateTerrain(chunk.getId());
        } catch (TerrainException _) {
            return null;
        }
    }

    private void addPart(byte[] part) {
        sha256.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
        sha256.update(part);
    }
}
