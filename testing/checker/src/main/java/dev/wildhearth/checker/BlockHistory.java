package dev.wildhearth.checker;

import dev.wildhearth.checker.format.BlockChanges;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.HistoryRecord.DeltaView;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.checker.format.TerrainDecoder;
import dev.wildhearth.checker.format.Write;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The blocks of one chunk at each version of the run that wrote a block. */
final class BlockHistory {
    private TerrainBlocks terrain;
    private final boolean hasStoredTerrain;
    /** Computed on demand, since nobody sees most of the chunks that only machines change. */
    private @Nullable Integer terrainDigest;

    private final Int2IntOpenHashMap writtenBlocks = new Int2IntOpenHashMap(0);
    /** Every block write, in order. */
    private final IntArrayList changes = new IntArrayList(0);

    /** The digest of the blocks minus that of the initial terrain. */
    private int digestOffset;

    /** Ascending. The first is the block version before the run. The next two lists are parallel to this one. */
    private final LongArrayList versions = new LongArrayList(2);

    private final IntArrayList digestOffsets = new IntArrayList(2);
    private final IntArrayList changeCounts = new IntArrayList(2);

    BlockHistory(GeneratedWorld world, long chunkId, byte[] storedTerrain) {
        hasStoredTerrain = storedTerrain.length > 0;
        terrain = hasStoredTerrain ? new TerrainDecoder(storedTerrain) : world.generateTerrain(chunkId);
    }

    /** Sets a block and returns its previous type. */
    int replaceBlock(int blockIndex, int blockType) {
        int previousType = getBlock(blockIndex);
        writtenBlocks.put(blockIndex, blockType);
        changes.add(BlockChanges.packChange(blockIndex, blockType));
        digestOffset += Digests.digestBlock(blockIndex, blockType) - Digests.digestBlock(blockIndex, previousType);
        return previousType;
    }

    /** Returns whether {@code write} leaves every block outside its box as it is. */
    boolean keepsOtherBlocks(Write.TerrainWrite write) {
        var newTerrain = new TerrainDecoder(write.terrain());
        return IntStream.range(0, 1 << 16)
                .allMatch(index -> write.contains(index) || newTerrain.getBlock(index) == getBlock(index));
    }

    void replaceTerrain(byte[] encoding) {
        int initialDigest = getTerrainDigest();
        terrain = new TerrainDecoder(encoding);
        writtenBlocks.clear();
        digestOffset = terrain.computeDigest() - initialDigest;
        // This write makes the next version count as one that wrote a block.
        var _ = replaceBlock(0, terrain.getBlock(0));
    }

    /** Assigns {@code version} to the initial blocks, or to the blocks written since the last call, if any. */
    void completeVersion(long version) {
        if (versions.isEmpty() || changeCounts.topInt() < changes.size()) {
            versions.add(version);
            digestOffsets.add(digestOffset);
            changeCounts.add(changes.size());
        }
    }

    long getVersion() {
        return versions.topLong();
    }

    int getDigest() {
        return getTerrainDigest() + digestOffset;
    }

    boolean hasOnlyGeneratedBlocks() {
        return !hasStoredTerrain && changes.isEmpty();
    }

    /** Returns the digest at {@code version}, if that version wrote a block. */
    OptionalInt findDigest(long version) {
        int versionIndex = findVersionIndex(version);
        return versionIndex < 0
                ? OptionalInt.empty()
                : OptionalInt.of(getTerrainDigest() + digestOffsets.getInt(versionIndex));
    }

    /**
     * Returns whether {@code delta} is the merge of all writes after some version that is at most the viewer's. Such a
     * delta takes the viewer to the stored blocks; an earlier start only repeats writes that the viewer has.
     */
    boolean containsDelta(DeltaView delta) {
        long viewerVersion = delta.version() - delta.versionIncrease();
        var blockIndexes = new IntOpenHashSet(2);
        int changeDigest = 0;
        for (int index = findVersionIndex(delta.version());
                index > 0 && blockIndexes.size() <= delta.blockCount();
                index--) {
            for (int changeIndex = changeCounts.getInt(index) - 1;
                    changeIndex >= changeCounts.getInt(index - 1);
                    changeIndex--) {
                int change = changes.getInt(changeIndex);
                if (blockIndexes.add(BlockChanges.getBlockIndex(change))) {
                    changeDigest += Digests.digestBlockChange(change);
                }
            }
            if (versions.getLong(index - 1) <= viewerVersion && blockIndexes.size() == delta.blockCount()) {
                return changeDigest == delta.changeDigest();
            }
        }
        return false;
    }

    private int getBlock(int blockIndex) {
        return writtenBlocks.containsKey(blockIndex) ? writtenBlocks.get(blockIndex) : terrain.getBlock(blockIndex);
    }

    /** Returns the digest of the initial terrain. */
    private int getTerrainDigest() {
        if (terrainDigest == null) {
            terrainDigest = terrain.computeDigest();
        }
        return terrainDigest;
    }

    private int findVersionIndex(long version) {
        return Arrays.binarySearch(versions.elements(), 0, versions.size(), version);
    }
}
