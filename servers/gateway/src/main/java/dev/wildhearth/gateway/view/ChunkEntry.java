package dev.wildhearth.gateway.view;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.PackedChanges;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A subscribed chunk. It forwards changes without the chunk's contents, which may have been evicted. */
final class ChunkEntry {
    static final long UNKNOWN_VERSION = -1;
    static final long NOT_FETCHING = -1;

    private static final byte[] NO_FIELDS = new byte[0];

    final ResourceId chunkId;
    private final ChangeLog<ChunkEntry> packedLog;

    /** The same changes for clients without packed deltas. Allocated for the first of them. */
    private @Nullable ChangeLog<ChunkEntry> plainLog;

    /** Null unless they are cached. {@link ContentCache} owns this field. */
    @Nullable
    ChunkContents contents;

    /** Null if the chunk has none. It is not evicted, because a confirmation needs it too. */
    @Nullable
    PublicBlockData publicData;

    /** The decoded blocks. They are created on demand or at eviction, and dropped with the last {@link NearbyBlocks}. */
    @Nullable
    Chunk blocks;

    /** Null until a snapshot has arrived with {@link #needsEntities} set. */
    @Nullable
    ChunkEntities entities;

    int blockUserCount;

    int referenceCount;
    boolean isSubscribed;
    /** The decisions that precede the subscription, or the last replacement of its contents. */
    long seenDecisionCount;

    /** See {@link EditSequencer#isSettled}. */
    long settlePosition;

    /** Whether {@link #settlePosition} is known to be reached. It saves the lookups of a watermark. */
    boolean hasSettled;

    // Until a player opens a container or shows entities, only the blocks are subscribed.
    boolean needsContainers;

    boolean needsEntities;

    /** The fetch period in which the outstanding snapshot was requested. */
    long fetchPeriod = NOT_FETCHING;

    /** By block index. Allocated when the first container is opened. */
    private @Nullable Int2ObjectMap<ChangeLog<BlockPosition>> containerLogs;

    private long version = UNKNOWN_VERSION;
    private long blockVersion = UNKNOWN_VERSION;
    private long position;
    private long snapshotPosition;

    ChunkEntry(ResourceId chunkId) {
        this.chunkId = chunkId;
        packedLog = new ChangeLog<>(this, chunkId.getChunkX(), chunkId.getChunkZ());
    }

    long getVersion() {
        return version;
    }

    long getBlockVersion() {
        return blockVersion;
    }

    /** Returns a log position that includes the latest event. */
    long getPosition() {
        return position;
    }

    /** Returns the log position of the last snapshot. Every later change has passed through {@link #applyDelta}. */
    long getSnapshotPosition() {
        return snapshotPosition;
    }

    ChangeLog<ChunkEntry> getBlockLog(boolean isPacked) {
        if (isPacked) {
            return packedLog;
        }
        if (plainLog == null) {
            plainLog = new ChangeLog<>(this, chunkId.getChunkX(), chunkId.getChunkZ());
        }
        return plainLog;
    }

    /** Loads what a delta changes into the processor's cache. The result is meaningless. */
    long prefetchLog() {
        return packedLog.prefetchArrays() + (contents == null ? 0 : contents.estimateHeapBytes());
    }

    ChangeLog<BlockPosition> getContainerLog(BlockPosition container) {
        if (containerLogs == null) {
            containerLogs = new Int2ObjectOpenHashMap<>(2);
        }
        return containerLogs.computeIfAbsent(container.getBlockIndex(), (int _) -> new ChangeLog<>(container));
    }

    /** Makes the snapshot that follows replace every reader's copy, whatever its version. */
    void discardVersions() {
        version = UNKNOWN_VERSION;
        blockVersion = UNKNOWN_VERSION;
    }

    /** Adopts the versions of {@code state}. Readers need a snapshot if that skips a change. */
    void applySnapshot(ResourceImage.BlockState state, long logPosition) {
        if (state.blockVersion() != blockVersion) {
            blocks = null;
            publicData = null;
            state.publicData().forEach(this::applyPublicData);
            invalidateBlockLogs();
        }
        if (state.version() != version && containerLogs != null) {
            containerLogs.values().forEach(ChangeLog::invalidate);
        }
        snapshotPosition = logPosition;
        version = state.version();
        blockVersion = state.blockVersion();
        position = Math.max(position, logPosition);
    }

    /** Starts the subscription of a chunk in which no block was ever set. */
    void confirmUnedited(long logPosition) {
        if (blockVersion != UNKNOWN_VERSION) {
            throw new IllegalStateException(
                    "subscription has already started: chunkId=%s blockVersion=%d".formatted(chunkId, blockVersion));
        }
        blockVersion = 0;
        position = Math.max(position, logPosition);
    }

    void applyDelta(ResourceDelta delta, long logPosition) {
        version = delta.version();
        position = Math.max(position, logPosition);
        int blockChangeCount = 0;
        ByteWriter dataFields = null;
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetBlock) {
                blockChangeCount++;
                blockVersion = version;
            } else if (mutation instanceof Mutation.SetBlockData change && change.isPublic()) {
                byte[] field = applyPublicData(change);
                dataFields = dataFields == null ? new ByteWriter() : dataFields;
                dataFields.writeRaw(field, 0, field.length);
            } else if (mutation instanceof Mutation.ReplaceBlocks) {
                blockVersion = version;
                invalidateBlockLogs();
            } else if (containerLogs != null) {
                publishContainerChange(containerLogs, mutation, logPosition);
            }
        }
        if (blocks != null) {
            blocks.applyBlockChanges(delta);
        }
        if (entities != null) {
            entities.applyDelta(delta);
        }
        byte[] attachment = dataFields == null ? NO_FIELDS : dataFields.toByteArray();
        if (blockChangeCount > 0 && packedLog.hasReaders()) {
            packedLog.appendWithAttachment(
                    PackedChanges.encodeTrailer(chunkId.getChunkX(), chunkId.getChunkZ(), version),
                    PackedChanges.encodeChanges(listBlockChanges(delta, blockChangeCount)),
                    attachment,
                    position);
        }
        if (blockChangeCount > 0 && plainLog != null && plainLog.hasReaders()) {
            publishPlainChanges(plainLog, listBlockChanges(delta, blockChangeCount), attachment);
        }
    }

    /** Makes every reader of the blocks need a snapshot. */
    private void invalidateBlockLogs() {
        packedLog.invalidate();
        if (plainLog != null) {
            plainLog.invalidate();
        }
    }

    /** Returns the frame field that reports {@code change}. */
    private byte[] applyPublicData(Mutation.SetBlockData change) {
        PublicBlockData data = publicData == null ? new PublicBlockData(chunkId) : publicData;
        byte[] field = data.applyChange(change);
        publicData = data.isEmpty() ? null : data;
        return field;
    }

    private static int[] listBlockChanges(ResourceDelta delta, int changeCount) {
        int[] changes = new int[changeCount];
        int index = 0;
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetBlock setBlock) {
                changes[index++] = setBlock.pack();
            }
        }
        return changes;
    }

    private void publishPlainChanges(ChangeLog<ChunkEntry> log, int[] blockChanges, byte[] attachment) {
        ChunkDelta.Builder changes = ChunkDelta.newBuilder();
        for (int change : blockChanges) {
            changes.addBlockChanges(change);
        }
        ChunkDelta header = ChunkDelta.newBuilder()
                .setChunkX(chunkId.getChunkX())
                .setChunkZ(chunkId.getChunkZ())
                .setVersion(version)
                .build();
        log.appendWithAttachment(header.toByteArray(), changes.build().toByteArray(), attachment, position);
    }

    private void publishContainerChange(
            Int2ObjectMap<ChangeLog<BlockPosition>> logs, Mutation mutation, long logPosition) {
        if (mutation instanceof Mutation.SetSlot(int containerKey, int slotIndex, ItemStack stack)) {
            ChangeLog<BlockPosition> log = logs.get(containerKey);
            if (log != null && log.hasReaders()) {
                ContainerUpdate header = ContainerUpdate.newBuilder()
                        .setPosition(WireValues.toPosition(log.getSubject()))
                        .setVersion(version)
                        .build();
                ContainerUpdate change = ContainerUpdate.newBuilder()
                        .addSlots(WireValues.toSlot(slotIndex, stack))
                        .build();
                log.append(header.toByteArray(), change.toByteArray(), logPosition);
            }
        } else if (mutation instanceof Mutation.SetContainer change && logs.containsKey(change.containerKey())) {
            // Readers open the container again, which checks its existence and owner.
            logs.remove(change.containerKey()).invalidate();
        }
    }
}
