package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.protocol.Appearance;
import dev.wildhearth.protocol.BlockDataUpdate;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.DataEntry;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Terrain;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An optional listener that keeps everything the player can see. Read it on the client's {@link Scheduler}. */
public final class WorldView implements ClientListener, VisibleWorld {
    private static final String TRADE_KEY_PREFIX = "client/trade/";

    private static final class ChunkView {
        final Terrain terrain;
        final Int2IntOpenHashMap changedBlocks = new Int2IntOpenHashMap(0);
        final Map<Position, Map<String, ByteString>> blockData = new HashMap<>();
        long version;

        ChunkView(Terrain terrain) {
            this.terrain = terrain;
        }

        void applyChanges(long newVersion, List<Integer> blockChanges) {
            version = newVersion;
            for (int blockChange : blockChanges) {
                SetBlock change = SetBlock.unpack(blockChange);
                changedBlocks.put(change.blockIndex(), change.blockType());
            }
        }

        int getBlock(int blockIndex) {
            return changedBlocks.containsKey(blockIndex) ? changedBlocks.get(blockIndex) : terrain.getBlock(blockIndex);
        }
    }

    private final Long2ObjectMap<ChunkView> chunks = new Long2ObjectOpenHashMap<>();
    private final Map<Position, List<Items>> containers = new LinkedHashMap<>();
    private final Map<Position, Long> containerVersions = new LinkedHashMap<>();
    /** A snapshot of any other container was in flight when the client closed it. */
    private final Set<Position> openContainers = new HashSet<>();

    private final List<Items> inventory = new ArrayList<>();
    private final SortedMap<String, ByteString> playerData = new TreeMap<>();
    private final Map<Long, Position> nearbyPlayers = new LinkedHashMap<>();
    private GameContent content = GameContent.EMPTY;
    private final Map<Long, Appearance> appearances = new HashMap<>();
    private final ViewStatuses statuses = new ViewStatuses(containers::containsKey);
    private int worldSideBlocks;
    private long playerId;

    @Override
    public long getPlayerId() {
        return playerId;
    }

    @Override
    public boolean isInsideWorld(Position position) {
        return Integer.compareUnsigned(position.getX(), worldSideBlocks) < 0
                && Integer.compareUnsigned(position.getY(), BlockPosition.WORLD_HEIGHT) < 0
                && Integer.compareUnsigned(position.getZ(), worldSideBlocks) < 0;
    }

    @Override
    public OptionalInt getBlock(Position position) {
        ChunkView chunk = findChunk(position);
        if (chunk == null || position.getY() < 0 || position.getY() >= BlockPosition.WORLD_HEIGHT) {
            return OptionalInt.empty();
        }
        int blockIndex = new BlockPosition(position.getX(), position.getY(), position.getZ()).getBlockIndex();
        return OptionalInt.of(chunk.getBlock(blockIndex));
    }

    @Override
    public Map<String, ByteString> getBlockData(Position position) {
        ChunkView chunk = findChunk(position);
        return chunk == null ? Map.of() : Map.copyOf(chunk.blockData.getOrDefault(position, Map.of()));
    }

    @Override
    public GameContent getContent() {
        return content;
    }

    @Override
    public OptionalLong getContainerVersion(Position position) {
        Long version = containerVersions.get(position);
        return version == null ? OptionalLong.empty() : OptionalLong.of(version);
    }

    @Override
    public OptionalLong getChunkVersion(int chunkX, int chunkZ) {
        ChunkView chunk = findChunk(chunkX, chunkZ);
        return chunk == null ? OptionalLong.empty() : OptionalLong.of(chunk.version);
    }

    @Override
    public PartStatus getChunkStatus(int chunkX, int chunkZ) {
        return statuses.getStatus(new ViewPart.Blocks(chunkX, chunkZ));
    }

    @Override
    public PartStatus getContainerStatus(Position position) {
        return statuses.getStatus(new ViewPart.Container(position));
    }

    @Override
    public PartStatus getInventoryStatus() {
        return statuses.getStatus(ViewPart.INVENTORY);
    }

    @Override
    public boolean hasStaleParts() {
        return statuses.hasStaleParts();
    }

    public int getLoadedChunkCount() {
        return chunks.size();
    }

    @Override
    public List<Items> getInventory() {
        return List.copyOf(inventory);
    }

    @Override
    public Optional<List<Items>> getContainer(Position position) {
        return Optional.ofNullable(containers.get(position)).map(List::copyOf);
    }

    /** Returns the player's custom data whose keys start with {@code client/}. */
    public SortedMap<String, ByteString> getPlayerData() {
        return Collections.unmodifiableSortedMap(playerData);
    }

    @Override
    public List<TradeOffer> getTradeOffers() {
        var offers = new ArrayList<TradeOffer>();
        playerData
                .subMap(TRADE_KEY_PREFIX, TRADE_KEY_PREFIX + Character.MAX_VALUE)
                .forEach((key, value) -> {
                    try {
                        offers.add(TradeOffer.parseFrom(value));
                    } catch (InvalidProtocolBufferException e) {
                        throw new UncheckedIOException("malformed trade offer: key=" + key, e);
                    }
                });
        return offers;
    }

    /** Returns the pose and public state of a nearby player. Both are empty for any other player. */
    public Appearance getAppearance(long playerId) {
        return appearances.getOrDefault(playerId, Appearance.getDefaultInstance());
    }

    /** Returns positions by player id. */
    public Map<Long, Position> getNearbyPlayers() {
        return Collections.unmodifiableMap(nearbyPlayers);
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        frame.getUnloadedChunksList()
                .forEach(chunk -> chunks.remove(ResumeState.computeChunkKey(chunk.getChunkX(), chunk.getChunkZ())));
        for (ChunkSnapshot snapshot : frame.getChunkSnapshotsList()) {
            var chunk = new ChunkView(Terrain.wrap(snapshot.getTerrain().toByteArray()));
            chunk.applyChanges(snapshot.getVersion(), snapshot.getBlockChangesList());
            chunks.put(ResumeState.computeChunkKey(snapshot.getChunkX(), snapshot.getChunkZ()), chunk);
        }
        for (ChunkDelta delta : frame.getChunkDeltasList()) {
            ChunkView chunk = findChunk(delta.getChunkX(), delta.getChunkZ());
            if (chunk != null) {
                chunk.applyChanges(delta.getVersion(), delta.getBlockChangesList());
            }
        }
        for (ChunkVersion confirmation : frame.getConfirmedChunksList()) {
            ChunkView chunk = findChunk(confirmation.getChunkX(), confirmation.getChunkZ());
            if (chunk != null) {
                chunk.blockData.clear();
            }
        }
        frame.getBlockDataUpdatesList().forEach(this::applyBlockDataUpdate);
        if (frame.hasContent()) {
            content = ContentDecoder.decodeContent(frame.getContent());
        }
        frame.getContainerUpdatesList().forEach(this::applyContainerUpdate);
        frame.getPlayerUpdatesList().forEach(this::applyPlayerUpdate);
        statuses.applyFrame(frame);
        frame.getNearbyPlayers().getRemovedPlayerIdsList().forEach(nearbyPlayers::remove);
        frame.getNearbyPlayers().getRemovedPlayerIdsList().forEach(appearances::remove);
        frame.getNearbyPlayers().getMovedPlayersList().forEach(player -> {
            nearbyPlayers.put(player.getPlayerId(), player.getPosition());
            if (player.hasAppearance()) {
                appearances.put(player.getPlayerId(), player.getAppearance());
            }
        });
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        playerId = welcome.getPlayerId();
        worldSideBlocks = welcome.getWorldSideChunks() * BlockPosition.CHUNK_SIDE;
    }

    @Override
    public void onContainerOpened(Position position) {
        openContainers.add(position);
    }

    @Override
    public void onContainerClosed(Position position) {
        openContainers.remove(position);
        containers.remove(position);
        containerVersions.remove(position);
        statuses.removePart(new ViewPart.Container(position));
    }

    /** The next gateway does not know which players the previous one announced. */
    @Override
    public void onConnectionLost(String reason) {
        nearbyPlayers.clear();
        appearances.clear();
    }

    private @Nullable ChunkView findChunk(int chunkX, int chunkZ) {
        return chunks.get(ResumeState.computeChunkKey(chunkX, chunkZ));
    }

    private @Nullable ChunkView findChunk(Position position) {
        return findChunk(
                Math.floorDiv(position.getX(), BlockPosition.CHUNK_SIDE),
                Math.floorDiv(position.getZ(), BlockPosition.CHUNK_SIDE));
    }

    private void applyBlockDataUpdate(BlockDataUpdate update) {
        ChunkView chunk = findChunk(update.getPosition());
        if (chunk != null) {
            Map<String, ByteString> entries =
                    chunk.blockData.computeIfAbsent(update.getPosition(), _ -> new HashMap<>());
            entries.compute(update.getKey(), (_, _) -> update.getValue().isEmpty() ? null : update.getValue());
            chunk.blockData.remove(update.getPosition(), Map.of());
        }
    }

    private void applyContainerUpdate(ContainerUpdate update) {
        if (!update.getCloseReason().isEmpty()) {
            onContainerClosed(update.getPosition());
        } else if (update.getIsSnapshot() && openContainers.contains(update.getPosition())) {
            containers.put(update.getPosition(), new ArrayList<>());
        }
        List<Items> slots = containers.get(update.getPosition());
        if (slots != null) {
            containerVersions.put(update.getPosition(), update.getVersion());
            applySlots(slots, update.getSlotCount(), update.getSlotsList());
        }
    }

    private void applyPlayerUpdate(PlayerUpdate update) {
        if (update.getIsSnapshot()) {
            inventory.clear();
            playerData.clear();
        }
        applySlots(inventory, update.getSlotCount(), update.getSlotsList());
        for (DataEntry entry : update.getDataList()) {
            playerData.compute(entry.getKey(), (_, _) -> entry.getValue().isEmpty() ? null : entry.getValue());
        }
    }

    /** A {@code slotCount} of 0 leaves the size unchanged. */
    private static void applySlots(List<Items> slots, int slotCount, List<Slot> changedSlots) {
        while (slots.size() < slotCount) {
            slots.add(Items.getDefaultInstance());
        }
        changedSlots.forEach(slot -> slots.set(slot.getIndex(), slot.getItems()));
        if (slotCount > 0) {
            slots.subList(slotCount, slots.size()).clear();
        }
    }
}
