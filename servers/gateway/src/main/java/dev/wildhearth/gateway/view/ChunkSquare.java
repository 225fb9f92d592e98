package dev.wildhearth.gateway.view;

import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The chunks of the world that are at most {@code radius} from a center along each axis. */
record ChunkSquare(int centerX, int centerZ, int radius, int worldSideChunks) {
    /** Receives chunk coordinates. */
    interface Visitor {
        void visitChunk(int chunkX, int chunkZ);
    }

    /** Receives a rectangle of chunks, with inclusive bounds. */
    interface RectangleVisitor {
        void visitRectangle(int minX, int minZ, int maxX, int maxZ);
    }

    /** A chunk's coordinates relative to the center. */
    record Offset(int x, int z) {}

    /** Returns the offsets of a square with {@code radius}, nearest first. */
    static List<Offset> computeLoadOrder(int radius) {
        var offsets = new ArrayList<Offset>();
        for (int z = -radius; z <= radius; z++) {
            for (int x = -radius; x <= radius; x++) {
                offsets.add(new Offset(x, z));
            }
        }
        offsets.sort(Comparator.comparingInt(offset -> offset.x() * offset.x() + offset.z() * offset.z()));
        return offsets;
    }

    /** Returns the chunk's index in an array that covers any square with the given {@code side}. */
    static int computeCell(int chunkX, int chunkZ, int side) {
        return (chunkZ % side) * side + chunkX % side;
    }

    /** Returns the chunk coordinate of a column or row of cells, in the square around {@code center}. */
    static int computeCoordinate(int columnOrRow, int side, int center) {
        int first = center - side / 2;
        return first + Math.floorMod(columnOrRow - first, side);
    }

    /** Clears the cells of a rectangle in the square. Each of its rows can wrap around the end of a row of cells. */
    static void clearCells(BitSet cells, int side, int minX, int minZ, int maxX, int maxZ) {
        int startColumn = minX % side;
        int endColumn = startColumn + maxX - minX + 1;
        for (int chunkZ = minZ; chunkZ <= maxZ; chunkZ++) {
            int rowCell = computeCell(0, chunkZ, side);
            cells.clear(rowCell + startColumn, rowCell + Math.min(endColumn, side));
            cells.clear(rowCell, rowCell + Math.max(endColumn - side, 0));
        }
    }

    ChunkSquare withMargin(int marginChunks) {
        return new ChunkSquare(centerX, centerZ, radius + marginChunks, worldSideChunks);
    }

    ChunkSquare withOffset(int offsetX, int offsetZ) {
        return new ChunkSquare(centerX + offsetX, centerZ + offsetZ, radius, worldSideChunks);
    }

    boolean contains(int chunkX, int chunkZ) {
        return chunkX >= getMin(centerX)
                && chunkX <= getMax(centerX)
                && chunkZ >= getMin(centerZ)
                && chunkZ <= getMax(centerZ);
    }

    int getChunkCount() {
        return (getMax(centerX) - getMin(centerX) + 1) * (getMax(centerZ) - getMin(centerZ) + 1);
    }

    void forEachChunk(Visitor visitor) {
        for (int chunkZ = getMin(centerZ); chunkZ <= getMax(centerZ); chunkZ++) {
            for (int chunkX = getMin(centerX); chunkX <= getMax(centerX); chunkX++) {
                visitor.visitChunk(chunkX, chunkZ);
            }
        }
    }

    /** Like {@link #forEachChunk}, for the chunks that {@code excluded} does not contain. */
    void forEachChunkOutside(ChunkSquare excluded, Visitor visitor) {
        for (int chunkZ = getMin(centerZ); chunkZ <= getMax(centerZ); chunkZ++) {
            for (int chunkX = getMin(centerX); chunkX <= getMax(centerX); chunkX++) {
                if (excluded.contains(chunkX, chunkZ)) {
                    chunkX = excluded.getMax(excluded.centerX);
                } else {
                    visitor.visitChunk(chunkX, chunkZ);
                }
            }
        }
    }

    /** Visits the intersection with each area. */
    void forEachAreaPart(RectangleVisitor visitor) {
        for (int minZ = getMin(centerZ); minZ <= getMax(centerZ); minZ = getAreaMax(minZ) + 1) {
            for (int minX = getMin(centerX); minX <= getMax(centerX); minX = getAreaMax(minX) + 1) {
                visitor.visitRectangle(
                        minX,
                        minZ,
                        Math.min(getAreaMax(minX), getMax(centerX)),
                        Math.min(getAreaMax(minZ), getMax(centerZ)));
            }
        }
    }

    private static int getAreaMax(int coordinate) {
        return (coordinate / AreaId.SIDE_CHUNKS + 1) * AreaId.SIDE_CHUNKS - 1;
    }

    private int getMin(int center) {
        return Math.max(0, center - radius);
    }

    private int getMax(int center) {
        return Math.min(worldSideChunks - 1, center + radius);
    }
}
