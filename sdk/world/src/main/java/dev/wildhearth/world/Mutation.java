package dev.wildhearth.world;

import dev.wildhearth.codec.Since;
import dev.wildhearth.codec.Tag;
import java.util.Optional;

/** A physical change to one resource. Applying it runs no game logic. */
public sealed interface Mutation {
    /** A change that a game rule can make, and a transaction can undo. */
    sealed interface Reversible extends Mutation {}

    /** Sets a block of a chunk. */
    @Tag(MutationCodec.SET_BLOCK)
    record SetBlock(int blockIndex, int blockType) implements Reversible {
        public SetBlock {
            if ((blockIndex | blockType) >>> 16 != 0) {
                throw new IllegalArgumentException(
                        "blockIndex and blockType must be from 0 to 65535: blockIndex=%d blockType=%d"
                                .formatted(blockIndex, blockType));
            }
        }

        public static SetBlock unpack(int blockChange) {
            return new SetBlock(blockChange & 0xFFFF, blockChange >>> 16);
        }

        /** Returns the block change in the form that storage and the player protocol use. */
        public int pack() {
            return (blockType << 16) | blockIndex;
        }
    }

    /** Sets a slot. {@code containerKey} is a block index, an entity's key, or {@link PlayerRecord#INVENTORY_KEY}. */
    @Tag(MutationCodec.SET_SLOT)
    record SetSlot(int containerKey, int slotIndex, ItemStack stack) implements Reversible {}

    /** Creates, resizes or removes a container. Every slot that this removes is already empty. */
    @Tag(3)
    record SetContainer(int containerKey, Optional<ContainerSpec> spec) implements Reversible {}

    /** Starts, replaces or removes a machine of a chunk. */
    @Tag(4)
    record SetMachine(int blockIndex, Optional<Machine> machine) implements Reversible {}

    /** Sets an entry of custom data. An empty {@code value} removes it. */
    @Tag(5)
    record SetCustomData(String key, byte[] value) implements Reversible {}

    /**
     * Sets an entry of a block's data. An empty {@code value} removes it. An edit that changes a public entry also has a
     * {@link SetBlock} for its block, so that it advances the block version and reaches every viewer.
     */
    @Tag(20)
    record SetBlockData(int blockIndex, String key, byte[] value) implements Reversible {
        public boolean isPublic() {
            return key.startsWith(BlockDataTable.PUBLIC_PREFIX);
        }
    }

    /** Sets the tick from which a block's rule is due to run, or {@link BlockUpdateQueue#NO_TICK}. */
    @Tag(21)
    record SetBlockUpdate(int blockIndex, long dueTick) implements Reversible {}

    /** Records that the machine at {@code blockIndex} has made its step of {@code tick}. */
    @Tag(MutationCodec.RECORD_MACHINE_STEP)
    record RecordMachineStep(int blockIndex, long tick) implements Mutation {}

    /** Records that this edit of {@code playerId} has created the container at {@code blockIndex}. */
    @Tag(27)
    record RecordInstallation(int blockIndex, long playerId) implements Mutation {}

    /** Records a player's login, which disables connections with a lower {@code epoch}. */
    @Tag(6)
    record SetConnection(long epoch, long clientId) implements Mutation {}

    /** Records where a player's next login starts. */
    @Tag(7)
    record SetPosition(BlockPosition position) implements Mutation {}

    /** Consumes a player's next sequence number. */
    @Tag(MutationCodec.RECORD_OUTCOME)
    record RecordOutcome(long sequenceNumber, Outcome outcome) implements Mutation {}

    /** Records that a player was at {@code position} at {@code unixMillis}. The next login's travel counts from there. */
    @Tag(9)
    record SetTravelOrigin(BlockPosition position, long unixMillis) implements Mutation {}

    /** Stores the reply of a player's saved edit, for as long as its outcome. */
    @Tag(25)
    record RecordReply(long sequenceNumber, byte[] payload) implements Mutation {}

    /** Removes a player's position, travel origin, replies and the reasons of outcomes. It is part of an erasure. */
    @Tag(40)
    @Since(ErasedPlayers.CLUSTER_VERSION)
    record ClearPlayerState() implements Mutation {}

    /**
     * Gives a chunk a new {@link Terrain} without block changes. Only the blocks in {@code box} are written, and the others
     * keep their types. Like {@link SetBlock}, it advances the block version.
     */
    @Tag(36)
    @Since(2)
    record ReplaceBlocks(ChunkBox box, byte[] terrain) implements Mutation {}

    /** A change to a chunk's {@link EntityTable}. */
    @Since(EntityState.CLUSTER_VERSION)
    sealed interface OfEntity extends Reversible {}

    /** Adds an entity to a chunk, or removes it. The same edit adds or removes its data and its container. */
    @Tag(30)
    record SetEntity(int entityKey, Optional<EntityState> entity) implements OfEntity {}

    @Tag(31)
    record SetEntityMotion(int entityKey, Motion motion) implements OfEntity {}

    /** Sets an entry of an entity's data. An empty {@code value} removes it. */
    @Tag(32)
    record SetEntityData(int entityKey, String key, byte[] value) implements OfEntity {}

    /** Records that an entity has made its step of {@code tick}. */
    @Tag(33)
    record SetEntityStepTick(int entityKey, long tick) implements OfEntity {}

    /** Records or forgets where an entity has gone, so that a client's outdated chunk still leads to it. */
    @Tag(34)
    record SetEntityDeparture(long entityId, Optional<EntityTable.Departure> departure) implements OfEntity {}

    /**
     * Names an entity that the edit has changed, in each chunk that stored it during the edit, and so orders its changes
     * across chunks. A mere crossing or stop has none, nor has a step that only sets its entity's motion. An undo step
     * repeats the version, and any other edit raises it by 1.
     */
    @Tag(35)
    record SetEntityVersion(int entityKey, long entityId, long version) implements OfEntity {}
}
