package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.world.ResourceId;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one {@link EntityView}, and what the client knows of their statuses. As in {@link ChunkView}, a cell is
 * an index, and not an object: the chunk's coordinates modulo the side of the largest square.
 */
final class EntityCells {
    /** Entities are shown within this distance, or the view's radius if that is less. */
    static final int MAX_RADIUS_CHUNKS = 4;

    private static final int SIDE = 2 * MAX_RADIUS_CHUNKS + 1;

    /** The bytes of updates after which a flush loads no further chunk. */
    private static final int LOAD_BYTES_PER_FLUSH = 32 << 10;

    private final ChunkCache cache;
    private final ViewAllowance allowance;
    private final long minPosition;
    private final ChunkEntities.Listener listener;
    private final Supplier<EntityUpdates.Builder> report;
    private final @Nullable ChunkEntry[] entries = new ChunkEntry[SIDE * SIDE];

    /** The cells whose entities notify {@link #listener}. */
    private final BitSet loadedCells = new BitSet(SIDE * SIDE);

    /** The loaded cells whose copies may be from a snapshot that has not {@linkplain ChunkCache#isSettled settled}. */
    private final BitSet unsettledCells = new BitSet(SIDE * SIDE);

    /** What the client was told. */
    private BitSet currentCells = new BitSet();

    private int loadingCount;

    /** Null before the first move. */
    private @Nullable ChunkSquare square;

    /** {@code report} returns the message that receives changes of statuses. */
    EntityCells(
            ChunkCache cache,
            ViewAllowance allowance,
            long minPosition,
            ChunkEntities.Listener listener,
            Supplier<EntityUpdates.Builder> report) {
        this.cache = cache;
        this.allowance = allowance;
        this.minPosition = minPosition;
        this.listener = listener;
        this.report = report;
    }

    boolean isLoading() {
        return loadingCount > 0;
    }

    /** Returns whether a chunk of the square is stale for the client. */
    boolean hasStaleCells() {
        return isLoading() || !currentCells.equals(loadedCells);
    }

    /** Returns null unless the square contains the chunk. */
    @Nullable
    ChunkEntry findEntry(ResourceId chunkId) {
        ChunkEntry entry = entries[getCell(chunkId)];
        return entry != null && entry.chunkId.equals(chunkId) ? entry : null;
    }

    /** Returns null unless the chunk is in the square and loaded. */
    @Nullable
    ChunkEntities findEntities(ResourceId chunkId) {
        ChunkEntry entry = findEntry(chunkId);
        return entry != null && loadedCells.get(getCell(chunkId)) ? entry.entities : null;
    }

    /** {@code onReleased} receives each loaded chunk that {@code newSquare} does not contain. */
    void moveSquare(ChunkSquare newSquare, Consumer<ChunkEntities> onReleased) {
        ChunkSquare.Visitor retainer = (chunkX, chunkZ) -> {
            entries[getCell(chunkX, chunkZ)] = cache.retainEntry(ResourceId.ofChunk(chunkX, chunkZ));
            allowance.chargeSubscription();
            loadingCount++;
        };
        if (square == null) {
            newSquare.forEachChunk(retainer);
        } else {
            square.forEachChunkOutside(newSquare, (chunkX, chunkZ) -> {
                int cell = getCell(chunkX, chunkZ);
                if (loadedCells.get(cell)) {
                    onReleased.accept(getEntities(cell));
                }
                if (currentCells.get(cell)) {
                    report.get().addStaleChunks(chunkX).addStaleChunks(chunkZ);
                }
                releaseCell(cell);
            });
            newSquare.forEachChunkOutside(square, retainer);
        }
        square = newSquare;
    }

    /** Loads the chunks that are available, and fetches the others. {@code onLoaded} receives their entities. */
    void loadCells(FrameBuilder frame, Consumer<PublicEntity> onLoaded) {
        int byteCount = 0;
        for (int cell = loadedCells.nextClearBit(0); cell < entries.length; cell = loadedCells.nextClearBit(cell + 1)) {
            ChunkEntry entry = entries[cell];
            if (byteCount >= LOAD_BYTES_PER_FLUSH || !allowance.hasRemaining()) {
                return;
            }
            if (entry != null && entry.entities == null) {
                cache.fetchEntities(entry, allowance);
            } else if (entry != null && cache.hasReached(entry, minPosition) && cache.isSettled(entry)) {
                loadingCount--;
                loadedCells.set(cell);
                unsettledCells.set(cell);
                frame.includePosition(entry.getPosition());
                getEntities(cell).addListener(listener);
                int cellBytes = 0;
                for (PublicEntity entity : getEntities(cell).getEntities().values()) {
                    onLoaded.accept(entity);
                    cellBytes += entity.getFullUpdate().length;
                }
                allowance.chargeBytes(cellBytes);
                byteCount += cellBytes;
            }
        }
    }

    /** Makes a loaded chunk stale until it has settled. */
    void markUnsettled(ResourceId chunkId) {
        unsettledCells.set(getCell(chunkId));
    }

    /** Returns the loaded cells that are settled and in no stale partition. The caller may change the result. */
    BitSet computeSettledCells(ViewFrontier frontier) {
        var settledCells = (BitSet) loadedCells.clone();
        if (square != null && frontier.hasStalePartitions()) {
            square.forEachAreaPart((minX, minZ, maxX, maxZ) -> {
                if (frontier.isStale(ResourceId.ofChunk(minX, minZ))) {
                    ChunkSquare.clearCells(settledCells, SIDE, minX, minZ, maxX, maxZ);
                }
            });
        }
        for (int cell = unsettledCells.nextSetBit(0); cell >= 0; cell = unsettledCells.nextSetBit(cell + 1)) {
            if (settledCells.get(cell) && cache.isSettled(requireNonNull(entries[cell]))) {
                unsettledCells.clear(cell);
            }
        }
        settledCells.andNot(unsettledCells);
        return settledCells;
    }

    /** Removes the chunk from {@code cells}, if the square contains it. */
    void excludeChunk(BitSet cells, ResourceId chunkId) {
        if (findEntry(chunkId) != null) {
            cells.clear(getCell(chunkId));
        }
    }

    /** Reports that exactly {@code newCurrentCells} are current, and takes ownership of that set. */
    void reportStatuses(BitSet newCurrentCells) {
        BitSet changedCells = currentCells;
        changedCells.xor(newCurrentCells);
        currentCells = newCurrentCells;
        for (int cell = changedCells.nextSetBit(0); cell >= 0; cell = changedCells.nextSetBit(cell + 1)) {
            ChunkSquare currentSquare = requireNonNull(square);
            int chunkX = ChunkSquare.computeCoordinate(cell % SIDE, SIDE, currentSquare.centerX());
            int chunkZ = ChunkSquare.computeCoordinate(cell / SIDE, SIDE, currentSquare.centerZ());
            if (currentCells.get(cell)) {
                report.get().addCurrentChunks(chunkX).addCurrentChunks(chunkZ);
            } else {
                report.get().addStaleChunks(chunkX).addStaleChunks(chunkZ);
            }
        }
    }

    void close() {
        for (int cell = 0; cell < entries.length; cell++) {
            if (entries[cell] != null) {
                releaseCell(cell);
            }
        }
    }

    private void releaseCell(int cell) {
        if (loadedCells.get(cell)) {
            getEntities(cell).removeListener(listener);
        } else {
            loadingCount--;
        }
        loadedCells.clear(cell);
        unsettledCells.clear(cell);
        currentCells.clear(cell);
        cache.releaseEntry(requireNonNull(entries[cell]));
        entries[cell] = null;
    }

    private ChunkEntities getEntities(int cell) {
        return requireNonNull(requireNonNull(entries[cell]).entities);
    }

    private static int getCell(ResourceId chunkId) {
        return getCell(chunkId.getChunkX(), chunkId.getChunkZ());
    }

    private static int getCell(int chunkX, int chunkZ) {
        return ChunkSquare.computeCell(chunkX, chunkZ, SIDE);
    }
}
