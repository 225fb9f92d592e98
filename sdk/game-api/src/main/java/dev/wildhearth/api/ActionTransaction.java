package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/** The transaction of a player's edit. */
public interface ActionTransaction extends Transaction, Authorization {
    /** Returns the edit's number, which no other edit of this player has, unless an operator has discarded that one. */
    long getSequenceNumber();

    default Inventory getActorInventory() {
        return getInventory(getActor().playerId());
    }

    /** Returns the container at {@code position} if it is in reach and not another player's, or rejects the edit. */
    default Inventory openContainer(BlockPosition position) {
        requireReach(position);
        Inventory container = getContainer(position);
        if (!getActor().canAccess(container.getSpec())) {
            throw new RejectionException("container belongs to another player: position=" + position);
        }
        return container;
    }

    /** Returns the container of {@code entity} if that is in reach and the container is not another player's, or rejects the edit. */
    default Inventory openContainer(Entity entity) {
        requireReach(entity.getBlockPosition());
        Inventory container = entity.getContainer();
        if (!getActor().canAccess(container.getSpec())) {
            throw new RejectionException("container belongs to another player: entityId=" + entity.getId());
        }
        return container;
    }

    /** Sets up to 1 KiB that the player receives with the outcome {@code SAVED}. It is stored, so a resend gets it too. */
    void setReply(byte[] payload);
}
