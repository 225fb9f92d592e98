package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.world.GameContent;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** What a player sees. An empty slot has count 0. */
public interface VisibleWorld {
    /** Returns whether the world has a block at {@code position}. It is false before the first login. */
    boolean isInsideWorld(Position position);

    /** Returns a block's type, if it is inside the world and its chunk is loaded. */
    OptionalInt getBlock(Position position);

    /** Returns a copy of the inventory's slots. */
    List<Items> getInventory();

    /** Returns a copy of a container's slots, if it is open and its contents have arrived. */
    Optional<List<Items>> getContainer(Position position);

    /** Returns the confirmed version of a chunk's blocks, if it is loaded. */
    default OptionalLong getChunkVersion(int chunkX, int chunkZ) {
        return OptionalLong.empty();
    }

    /** Returns the confirmed version of a container, if it is open and its contents have arrived. */
    default OptionalLong getContainerVersion(Position position) {
        return OptionalLong.empty();
    }

    default PartStatus getChunkStatus(int chunkX, int chunkZ) {
        return getChunkVersion(chunkX, chunkZ).isPresent() ? PartStatus.CURRENT : PartStatus.ABSENT;
    }

    default PartStatus getContainerStatus(Position position) {
        return getContainer(position).isPresent() ? PartStatus.CURRENT : PartStatus.ABSENT;
    }

    default PartStatus getInventoryStatus() {
        return getInventory().isEmpty() ? PartStatus.ABSENT : PartStatus.CURRENT;
    }

    /** Returns whether a chunk, a container or the inventory is {@link PartStatus#STALE}. */
    default boolean hasStaleParts() {
        return false;
    }

    /** Returns the player's id, or 0 before the first login. */
    default long getPlayerId() {
        return 0;
    }

    /** Returns the offers that other players have made to this one. */
    List<TradeOffer> getTradeOffers();

    /** Returns the game's blocks and items, which arrive with the login. */
    default GameContent getContent() {
        return GameContent.EMPTY;
    }

    /** Returns the entries of a block's data whose keys start with {@code client/}, or none if it is not loaded. */
    default Map<String, ByteString> getBlockData(Position position) {
        return Map.of();
    }

    default long countInventoryItems(int itemType) {
        return getInventory().stream()
                .filter(items -> items.getType() == itemType)
                .mapToLong(Items::getCount)
                .sum();
    }

    /** Submits an edit that the player has made from this view, with the {@linkplain #addExpectations expectations}. */
    default void submit(WildhearthClient client, Action action, Consumer<EditResult> callback) {
        client.runDeferredCalls();
        client.submit(addExpectations(action), callback);
    }

    /**
     * Returns a form of a built-in {@code action} that is rejected if what it destroys, replaces or uses is no longer
     * what this view shows. A plug-in's action names its blocks in {@code positions}. Nothing is expected of a block
     * that is not loaded, except that a blast must find air there.
     */
    default Action addExpectations(Action action, Position... positions) {
        return new Expectations(this).addTo(action, List.of(positions));
    }
}
