package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.CachedChunks;
import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one connection. A chunk in the view is <em>synchronized</em> once its snapshot or confirmation is
 * written, and only then receives deltas. In a margin around the view the client keeps its copies without updates.
 *
 * <p>State is held in arrays that cover the view and its margin, indexed by chunk coordinates modulo their side.
 */
final class ChunkView {
    private static final int MARGIN_CHUNKS = RequestLimits.VIEW_MARGIN_CHUNKS;

    /** A view that lacks more rows than this is a bulk load, which yields to players who only walk. */
    private static final int BULK_LOAD_ROWS = 3;

    /** Decoding a chunk for its block checksum blocks the event loop, so one batch decodes at most this many. */
    private static final int MAX_DECODED_CHUNKS_PER_BATCH = 4;

    private static final long NO_COPY = -2;
    private static final long OUTDATED_COPY = -3;

    /** {@code blocks} is 0 if the client has not stated it. */
    private record Checksums(int encoding, int blocks) {}

    private final ViewService service;
    private final ChunkCache cache;
    private final Predicate<ChunkEntry> mayShow;
    private final ViewAllowance allowance;
    private final boolean hasPackedDeltas;
    private final boolean showsEntities;
    private final ChangeReader<ChunkEntry> reader;
    private final AreaReporter areaReporter;
    private final StatusReporter statuses;

    /** A subset of the synchronized chunks. */
    private final UnconfirmedParts<ChunkEntry> unconfirmedChunks = new UnconfirmedParts<>();

    /**
     * By chunk id, for edited chunks, until they are compared. A client's cache outlives a history that an operator
     * discards, by choosing a branch or rolling all disks back, so a version can recur with other blocks.
     */
    private final Long2ObjectMap<Checksums> offeredChecksums = new Long2ObjectOpenHashMap<>(0);

    private int decodedChunkCount;
    private int side;
    private @Nullable ChunkEntry[] entries = {};

    /** The version of the client's copy of each chunk that is not synchronized. */
    private long[] clientVersions = {};

    private BitSet synchronizedCells = new BitSet();

    /**
     * The chunks that the client has last been told are current. All are in the view. A retained chunk that returns to
     * the view counts as current, so that it is reported as stale unless the same frame synchronizes it.
     */
    private BitSet currentCells = new BitSet();

    private ChunkSquare view;

    /** The view's last step along each axis, if that was one chunk toward terrain that the client lacked; otherwise 0. */
    private int headingX;

    private int headingZ;
    private long minPosition;
    private long seenDecisionCount;

    ChunkView(
            ViewService service,
            ChunkSquare view,
            Set<Feature> features,
            long minPosition,
            Predicate<ChunkEntry> mayShow,
            ViewAllowance allowance,
            StatusReporter statuses,
            FlushRequester flushRequester) {
        this.statuses = statuses;
        this.allowance = allowance;
        this.service = service;
        this.cache = service.getChunkCache();
        this.view = view;
        this.minPosition = minPosition;
        this.mayShow = mayShow;
        hasPackedDeltas = features.contains(Feature.PACKED_DELTAS);
        showsEntities = features.contains(Feature.ENTITIES);
        areaReporter = new AreaReporter(features.contains(Feature.CHUNK_CACHE));
        reader = new ChangeReader<>(
                hasPackedDeltas ? ServerFrame.PACKED_CHUNK_DELTAS_FIELD_NUMBER : ServerFrame.CHUNK_DELTAS_FIELD_NUMBER,
                flushRequester,
                this::markOutdated);
        reader.setCenter(view.centerX(), view.centerZ());
        seenDecisionCount = service.getViewHistory().getDecisionCount();
        allocateCells();
    }

    /** Records the client's copies. It adds the distant ones to {@code welcome} as unloaded, or all if {@code areDiscarded}. */
    void addKnownChunks(List<ChunkVersion> knownChunks, boolean areDiscarded, ServerFrame.Builder welcome) {
        ChunkSquare retained = view.withMargin(MARGIN_CHUNKS);
        for (ChunkVersion known : knownChunks) {
            if (!areDiscarded && retained.contains(known.getChunkX(), known.getChunkZ()) && known.getVersion() >= 0) {
                clientVersions[getCell(known.getChunkX(), known.getChunkZ())] = known.getVersion();
                if (!view.contains(known.getChunkX(), known.getChunkZ())) {
                    statuses.addRetainedChunk(known.getChunkX(), known.getChunkZ());
                }
            } else {
                welcome.addUnloadedChunks(
                        ChunkVersion.newBuilder().setChunkX(known.getChunkX()).setChunkZ(known.getChunkZ()));
            }
        }
    }

    /** Records the answer to the last report of the area. Returns false if none is outstanding. */
    boolean tryAddCachedChunks(CachedChunks offer) {
        if (!areaReporter.isWaitingForOffer()) {
            return false;
        }
        ChunkSquare retained = view.withMargin(MARGIN_CHUNKS);
        for (int index = 0; index < offer.getVersionsCount(); index++) {
            int chunkX = offer.getChunkXs(index);
            int chunkZ = offer.getChunkZs(index);
            if (retained.contains(chunkX, chunkZ)
                    && areaReporter.mayBeOffered(chunkX, chunkZ)
                    && offer.getVersions(index) >= 0) {
                clientVersions[getCell(chunkX, chunkZ)] = offer.getVersions(index);
                if (offer.getVersions(index) > 0) {
                    offeredChecksums.put(
                            ResourceId.ofChunk(chunkX, chunkZ).value(),
                            new Checksums(
                                    offer.getChecksums(index),
                                    offer.getBlockChecksumsCount() == 0 ? 0 : offer.getBlockChecksums(index)));
                }
            }
        }
        areaReporter.recordOffer(retained);
        return true;
    }

    void requestAreaReport() {
        areaReporter.requestReport();
    }

    boolean isCenteredOn(ResourceId chunkId) {
        return reader.isCenteredOn(chunkId.getChunkX(), chunkId.getChunkZ());
    }

    int getMissingCount() {
        return view.getChunkCount() - synchronizedCells.cardinality();
    }

    /** Writes about {@code maxBytes} of the unsent changes at most. Returns false if a chunk now needs a snapshot. */
    boolean writeChanges(FrameBuilder frame, long maxBytes) {
        return reader.writeChanges(frame, maxBytes);
    }

    /**
     * Adds each chunk whose status the client does not know. A chunk with unsent changes is stale. While a store lags,
     * this runs for nearly every frame of every viewer, so it visits areas and changed chunks only.
     */
    void addStatusChanges(PartStatuses.Builder report, ViewFrontier frontier) {
        var upToDateCells = (BitSet) synchronizedCells.clone();
        reader.forEachUnsentSubject(
                entry -> upToDateCells.clear(getCell(entry.chunkId.getChunkX(), entry.chunkId.getChunkZ())));
        if (frontier.hasStalePartitions()) {
            view.forEachAreaPart((minX, minZ, maxX, maxZ) -> {
                if (frontier.isStale(ResourceId.ofChunk(minX, minZ))) {
                    ChunkSquare.clearCells(upToDateCells, side, minX, minZ, maxX, maxZ);
                }
            });
        }
        BitSet changedCells = currentCells;
        changedCells.xor(upToDateCells);
        currentCells = upToDateCells;
        for (int cell = changedCells.nextSetBit(0); cell >= 0; cell = changedCells.nextSetBit(cell + 1)) {
            int chunkX = ChunkSquare.computeCoordinate(cell % side, side, view.centerX());
            int chunkZ = ChunkSquare.computeCoordinate(cell / side, side, view.centerZ());
            if (currentCells.get(cell)) {
                report.addCurrentChunks(chunkX).addCurrentChunks(chunkZ);
            } else {
                report.addStaleChunks(chunkX).addStaleChunks(chunkZ);
            }
        }
    }

    boolean isSynchronized(ResourceId chunkId) {
        return view.contains(chunkId.getChunkX(), chunkId.getChunkZ())
                && synchronizedCells.get(getCell(chunkId.getChunkX(), chunkId.getChunkZ()));
    }

    /** Visits the chunks in the view that have unsent changes, and those whose copy at the client receives none. */
    void forEachUndeliveredChunk(Consumer<ResourceId> consumer) {
        reader.forEachUnsentSubject(entry -> consumer.accept(entry.chunkId));
        if (getMissingCount() > 0) {
            view.forEachChunk((chunkX, chunkZ) -> {
                int cell = getCell(chunkX, chunkZ);
                if (!synchronizedCells.get(cell) && clientVersions[cell] != NO_COPY) {
                    consumer.accept(ResourceId.ofChunk(chunkX, chunkZ));
                }
            });
        }
    }

    ChangeReader<ChunkEntry> getReader() {
        return reader;
    }

    boolean hasUnsentChanges() {
        return reader.hasUnsentChanges();
    }

    /** Moves or resizes the view to {@code newView}. Returns false if that must wait for the client's offer. */
    boolean tryUpdateArea(ChunkSquare newView, FrameBuilder frame) {
        if (newView.equals(view) && !areaReporter.isReportDue()) {
            return true;
        }
        if (areaReporter.isWaitingForOffer()) {
            return false;
        }
        ChunkSquare previouslyRetained = view.withMargin(MARGIN_CHUNKS);
        ChunkSquare previousView = view;
        view = newView;
        reader.setCenter(view.centerX(), view.centerZ());
        ChunkSquare retained = view.withMargin(MARGIN_CHUNKS);
        view.forEachChunkOutside(previousView, (chunkX, chunkZ) -> {
            int cell = getCell(chunkX, chunkZ);
            if (previouslyRetained.contains(chunkX, chunkZ) && clientVersions[cell] != NO_COPY) {
                currentCells.set(cell);
                statuses.requireChunkReport();
            }
        });
        previousView.forEachChunkOutside(view, (chunkX, chunkZ) -> {
            int cell = getCell(chunkX, chunkZ);
            stopDeltas(cell);
            if (retained.contains(chunkX, chunkZ) && clientVersions[cell] != NO_COPY) {
                statuses.addRetainedChunk(chunkX, chunkZ);
            }
        });
        previouslyRetained.forEachChunkOutside(retained, (chunkX, chunkZ) -> unloadChunk(chunkX, chunkZ, frame));
        if (retained.radius() != previouslyRetained.radius()) {
            resizeCells(previouslyRetained, retained);
        }
        updateHeading(view.centerX() - previousView.centerX(), view.centerZ() - previousView.centerZ());
        areaReporter.writeReport(view, frame);
        return true;
    }

    /**
     * Synchronizes the nearest missing chunks that are available and fit {@code budget}, and fetches the next ones. It
     * considers only the {@code maxChunkCount} nearest of the view.
     */
    void loadChunks(FrameBuilder frame, SnapshotBudget budget, int maxChunkCount, long nowNanos) {
        boolean isBulkLoad = getMissingCount() > BULK_LOAD_ROWS * (2 * view.radius() + 1);
        if (!budget.tryStartBatch(isBulkLoad, nowNanos)) {
            return;
        }
        List<ChunkSquare.Offset> loadOrder = service.getLoadOrder(view.radius());
        int waitingCount = 0;
        decodedChunkCount = 0;
        for (int index = 0;
                index < Math.min(loadOrder.size(), maxChunkCount) && waitingCount < budget.getPrefetchCount();
                index++) {
            int chunkX = view.centerX() + loadOrder.get(index).x();
            int chunkZ = view.centerZ() + loadOrder.get(index).z();
            if (!view.contains(chunkX, chunkZ)
                    || synchronizedCells.get(getCell(chunkX, chunkZ))
                    || areaReporter.mayBeOffered(chunkX, chunkZ)) {
                continue;
            }
            ChunkEntry entry = retainEntry(chunkX, chunkZ);
            if (!trySynchronize(entry, frame, budget)) {
                waitingCount++;
                if (isBulkLoad && !cache.hasFetchCapacity() && entry.fetchPeriod == ChunkEntry.NOT_FETCHING) {
                    return;
                }
                fetchChunk(entry);
            }
        }
    }

    /** Fetches the chunks that enter the view next, if the player keeps walking into terrain that the client lacks. */
    void prefetchChunks() {
        if ((headingX == 0 && headingZ == 0) || !allowance.hasRemaining()) {
            return;
        }
        view.withOffset(headingX, headingZ).forEachChunkOutside(view, (chunkX, chunkZ) -> {
            if (entries[getCell(chunkX, chunkZ)] == null && cache.hasFetchCapacity()) {
                fetchChunk(retainEntry(chunkX, chunkZ));
            }
        });
    }

    /** Unloads the copies whose versions may now stand for other blocks. Returns false if no decision is new. */
    boolean applyDecisions(FrameBuilder frame) {
        ViewHistory history = service.getViewHistory();
        if (history.getDecisionCount() == seenDecisionCount) {
            return false;
        }
        view.withMargin(MARGIN_CHUNKS).forEachChunk((chunkX, chunkZ) -> {
            if (history.hasDecisionAfter(ResourceId.ofChunk(chunkX, chunkZ), seenDecisionCount)) {
                stopDeltas(getCell(chunkX, chunkZ));
                unloadChunk(chunkX, chunkZ, frame);
            }
        });
        seenDecisionCount = history.getDecisionCount();
        return true;
    }

    /** Makes {@link #confirmChunks} report each chunk once it includes {@code newMinPosition}, and so the given edit. */
    void reloadChunks(long newMinPosition, long sequenceNumber) {
        minPosition = Math.max(minPosition, newMinPosition);
        synchronizedCells.stream()
                .forEach(cell -> unconfirmedChunks.addPart(requireNonNull(entries[cell]), sequenceNumber));
    }

    boolean hasUnconfirmedChunks() {
        return !unconfirmedChunks.isEmpty();
    }

    /** A confirmation discards a chunk's block data, so a chunk that has any gets effects instead. */
    void confirmChunks(FrameBuilder frame, SnapshotBudget budget) {
        if (unconfirmedChunks.isEmpty() || hasUnsentChanges()) {
            return;
        }
        for (ChunkEntry entry : unconfirmedChunks.listParts()) {
            if (!budget.hasRemaining() || !cache.hasReached(entry, minPosition)) {
                continue;
            }
            int startBytes = frame.getSizeBytes();
            ChunkEffect effect = ChunkEffect.newBuilder()
                    .setChunkX(entry.chunkId.getChunkX())
                    .setChunkZ(entry.chunkId.getChunkZ())
                    .setChangesBlocks(true)
                    .build();
            if (entry.publicData != null && unconfirmedChunks.tryWriteEffects(entry, effect, frame)) {
                budget.consume(frame.getSizeBytes() - startBytes);
            } else {
                writeConfirmation(entry, frame);
                writeBlockData(entry, frame, budget);
                markCurrent(entry);
            }
            unconfirmedChunks.removePart(entry);
        }
    }

    void close() {
        for (int cell = 0; cell < entries.length; cell++) {
            stopDeltas(cell);
            clearCell(cell);
        }
    }

    private void updateHeading(int stepX, int stepZ) {
        if (Math.abs(stepX) > 1 || Math.abs(stepZ) > 1) {
            headingX = 0;
            headingZ = 0;
            return;
        }
        if (stepX != 0) {
            headingX = lacksCopy(view.centerX() + stepX * view.radius(), view.centerZ()) ? stepX : 0;
        }
        if (stepZ != 0) {
            headingZ = lacksCopy(view.centerX(), view.centerZ() + stepZ * view.radius()) ? stepZ : 0;
        }
    }

    private boolean lacksCopy(int chunkX, int chunkZ) {
        return view.contains(chunkX, chunkZ) && clientVersions[getCell(chunkX, chunkZ)] == NO_COPY;
    }

    private void fetchChunk(ChunkEntry entry) {
        long clientVersion = clientVersions[getCell(entry.chunkId.getChunkX(), entry.chunkId.getChunkZ())];
        if (showsEntities && !entry.isSubscribed && clientVersion != 0) {
            // Most chunks of a view come near enough for their entities, whose own fetch would repeat the terrain.
            cache.fetchEntities(entry, allowance);
        } else if (offeredChecksums.containsKey(entry.chunkId.value())) {
            cache.fetchContents(entry, allowance);
        } else {
            cache.fetchUnlessCurrent(entry, clientVersion, allowance);
        }
    }

    private boolean trySynchronize(ChunkEntry entry, FrameBuilder frame, SnapshotBudget budget) {
        int chunkX = entry.chunkId.getChunkX();
        int chunkZ = entry.chunkId.getChunkZ();
        int cell = getCell(chunkX, chunkZ);
        if (((clientVersions[cell] < 0 || entry.publicData != null) && !budget.hasRemaining())
                || !cache.isSettled(entry)
                || !cache.hasReached(entry, minPosition)
                || !mayShow.test(entry)
                || !tryCompareOffer(entry, cell)) {
            return false;
        }
        if (clientVersions[cell] == entry.getBlockVersion()) {
            writeConfirmation(entry, frame);
        } else {
            ChunkContents contents = cache.findContents(entry);
            if (contents == null || !budget.hasRemaining()) {
                return false;
            }
            int snapshotBytes = contents.writeSnapshot(frame);
            budget.consume(snapshotBytes);
            allowance.chargeBytes(snapshotBytes);
            service.getMetrics().snapshots().increment();
        }
        writeBlockData(entry, frame, budget);
        frame.includePosition(entry.getPosition());
        synchronizedCells.set(cell);
        markCurrent(entry);
        reader.subscribe(entry.getBlockLog(hasPackedDeltas));
        return true;
    }

    /** Records the effect of a snapshot or confirmation on the chunk's status. */
    private void markCurrent(ChunkEntry entry) {
        currentCells.set(getCell(entry.chunkId.getChunkX(), entry.chunkId.getChunkZ()));
        statuses.recordChunkSnapshot(entry.chunkId);
    }

    private void writeConfirmation(ChunkEntry entry, FrameBuilder frame) {
        writeChunkVersion(
                frame,
                ServerFrame.CONFIRMED_CHUNKS_FIELD_NUMBER,
                entry.chunkId.getChunkX(),
                entry.chunkId.getChunkZ(),
                entry.getBlockVersion());
        service.getMetrics().confirmations().increment();
    }

    private void writeBlockData(ChunkEntry entry, FrameBuilder frame, SnapshotBudget budget) {
        if (entry.publicData != null) {
            int dataBytes = entry.publicData.writeEntries(frame);
            budget.consume(dataBytes);
            allowance.chargeBytes(dataBytes);
        }
    }

    /** Marks an offered copy that differs as outdated. Returns false if the comparison must wait. */
    private boolean tryCompareOffer(ChunkEntry entry, int cell) {
        Checksums offered = offeredChecksums.get(entry.chunkId.value());
        if (offered == null) {
            return true;
        }
        ChunkContents contents = cache.findContents(entry);
        if (contents == null) {
            return false;
        }
        boolean isEqual = offered.encoding() == contents.computeChecksum();
        // A store compacts block changes into the terrain without changing the version.
        if (!isEqual && offered.blocks() != 0 && clientVersions[cell] == entry.getBlockVersion()) {
            if (!contents.hasBlockChecksum() && ++decodedChunkCount > MAX_DECODED_CHUNKS_PER_BATCH) {
                return false;
            }
            isEqual = offered.blocks() == contents.getBlockChecksum();
        }
        offeredChecksums.remove(entry.chunkId.value());
        if (!isEqual) {
            clientVersions[cell] = OUTDATED_COPY;
        }
        return true;
    }

    private ChunkEntry retainEntry(int chunkX, int chunkZ) {
        int cell = getCell(chunkX, chunkZ);
        ChunkEntry entry = entries[cell];
        if (entry == null) {
            entry = cache.retainEntry(ResourceId.ofChunk(chunkX, chunkZ));
            entries[cell] = entry;
            allowance.chargeSubscription();
        }
        return entry;
    }

    private void markOutdated(ChunkEntry entry) {
        int cell = getCell(entry.chunkId.getChunkX(), entry.chunkId.getChunkZ());
        synchronizedCells.clear(cell);
        unconfirmedChunks.removePart(entry);
        clientVersions[cell] = OUTDATED_COPY;
        statuses.requestChunkReport();
        service.getMetrics().resynchronizations().increment();
    }

    /** The caller tells the client that the chunk is retained or unloaded. */
    private void stopDeltas(int cell) {
        currentCells.clear(cell);
        if (synchronizedCells.get(cell)) {
            ChunkEntry entry = requireNonNull(entries[cell]);
            synchronizedCells.clear(cell);
            unconfirmedChunks.removePart(entry);
            clientVersions[cell] =
                    reader.unsubscribe(entry.getBlockLog(hasPackedDeltas)) ? entry.getBlockVersion() : OUTDATED_COPY;
        }
    }

    private void unloadChunk(int chunkX, int chunkZ, FrameBuilder frame) {
        int cell = getCell(chunkX, chunkZ);
        if (clientVersions[cell] != NO_COPY) {
            writeChunkVersion(frame, ServerFrame.UNLOADED_CHUNKS_FIELD_NUMBER, chunkX, chunkZ, 0);
            offeredChecksums.remove(ResourceId.ofChunk(chunkX, chunkZ).value());
        }
        clearCell(cell);
    }

    private void clearCell(int cell) {
        ChunkEntry entry = entries[cell];
        if (entry != null) {
            cache.releaseEntry(entry);
            entries[cell] = null;
        }
        clientVersions[cell] = NO_COPY;
    }

    private void allocateCells() {
        side = 2 * (view.radius() + MARGIN_CHUNKS) + 1;
        entries = new ChunkEntry[side * side];
        clientVersions = new long[side * side];
        Arrays.fill(clientVersions, NO_COPY);
        synchronizedCells = new BitSet();
        currentCells = new BitSet();
    }

    private void resizeCells(ChunkSquare previouslyRetained, ChunkSquare retained) {
        int previousSide = side;
        @Nullable ChunkEntry[] previousEntries = entries;
        long[] previousVersions = clientVersions;
        BitSet previouslySynchronized = synchronizedCells;
        BitSet previouslyCurrent = currentCells;
        allocateCells();
        previouslyRetained.forEachChunk((chunkX, chunkZ) -> {
            if (retained.contains(chunkX, chunkZ)) {
                int previousCell = ChunkSquare.computeCell(chunkX, chunkZ, previousSide);
                int cell = getCell(chunkX, chunkZ);
                entries[cell] = previousEntries[previousCell];
                clientVersions[cell] = previousVersions[previousCell];
                synchronizedCells.set(cell, previouslySynchronized.get(previousCell));
                currentCells.set(cell, previouslyCurrent.get(previousCell));
            }
        });
    }

    private int getCell(int chunkX, int chunkZ) {
        return ChunkSquare.computeCell(chunkX, chunkZ, side);
    }

    private static void writeChunkVersion(FrameBuilder frame, int fieldNumber, int chunkX, int chunkZ, long version) {
        int contentOffset = frame.startMessage(fieldNumber);
        frame.appendVarint(ChunkVersion.CHUNK_X_FIELD_NUMBER, chunkX);
        frame.appendVarint(ChunkVersion.CHUNK_Z_FIELD_NUMBER, chunkZ);
        if (version != 0) {
            frame.appendVarint(ChunkVersion.VERSION_FIELD_NUMBER, version);
        }
        frame.finishMessageUnlessEmpty(contentOffset);
    }
}
