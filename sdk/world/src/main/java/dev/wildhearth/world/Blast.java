package dev.wildhearth.world;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * The blocks that an ignition reaches. The rule traces it through the world, and a client through its view.
 *
 * @param blockTypes each reached block once, in the order of the trace
 * @param explosives the explosives that detonate
 */
public record Blast(Map<BlockPosition, Integer> blockTypes, List<BlockPosition> explosives) {
    public static final int EXPLOSIVE_TYPE = 10_004;

    private static final int RADIUS = 3;

    /** Keeps a chain reaction within the resource limit. Explosives beyond it stay intact. */
    private static final int MAX_CHAIN_LENGTH = 256;

    private static final List<Offset> OFFSETS = Offset.listNearestFirst(RADIUS).stream()
            .filter(offset -> offset.computeSquaredLength() <= RADIUS * RADIUS)
            .toList();

    /** The blocks through which a blast is traced. */
    public interface Blocks {
        boolean isInsideWorld(int x, int y, int z);

        int getBlock(BlockPosition position);
    }

    /** A displacement from the center of an explosion. */
    public record Offset(int x, int y, int z) {
        /** Returns a cube's offsets by ascending length, and then by y, z and x. */
        public static List<Offset> listNearestFirst(int radius) {
            int side = 2 * radius + 1;
            return IntStream.range(0, side * side * side)
                    .mapToObj(index -> new Offset(
                            index % side - radius, index / (side * side) - radius, index / side % side - radius))
                    .sorted(Comparator.comparingInt(Offset::computeSquaredLength))
                    .toList();
        }

        int computeSquaredLength() {
            return x * x + y * y + z * z;
        }
    }

    /** Follows the chain reaction of the explosive at {@code origin}, breadth first. */
    public static Blast traceChain(BlockPosition origin, Blocks blocks) {
        var blockTypes = new LinkedHashMap<>(Map.of(origin, blocks.getBlock(origin)));
        var explosives = new ArrayList<>(List.of(origin));
        for (int index = 0; index < explosives.size(); index++) {
            BlockPosition center = explosives.get(index);
            for (Offset offset : OFFSETS) {
                int x = center.x() + offset.x();
                int y = center.y() + offset.y();
                int z = center.z() + offset.z();
                if (!blocks.isInsideWorld(x, y, z)) {
                    continue;
                }
                var position = new BlockPosition(x, y, z);
                int blockType = blocks.getBlock(position);
                if (blockTypes.putIfAbsent(position, blockType) == null
                        && blockType == EXPLOSIVE_TYPE
                        && explosives.size() < MAX_CHAIN_LENGTH) {
                    explosives.add(position);
                }
            }
        }
        return new Blast(blockTypes, explosives);
    }

    /** Returns the CRC-32 of the block types, as big-endian 16-bit integers. */
    public int computeChecksum() {
        ByteBuffer encoding = ByteBuffer.allocate(Short.BYTES * blockTypes.size());
        blockTypes.values().forEach(blockType -> encoding.putShort(blockType.shortValue()));
        var checksum = new CRC32();
        checksum.update(encoding.array());
        return (int) checksum.getValue();
    }
}
