package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;

/**
 * An action on one entity of {@code entityType} that is in the player's reach. The payload is the entity's id (64
 * bits), the x, y and z of the client's hint, and one argument (32 bits each).
 */
record TargetedRule(int entityType, Body body) implements Rule<TargetedRule.Target, ActionTransaction> {
    static final int PAYLOAD_BYTES = Long.BYTES + 4 * Integer.BYTES;

    /** A hint may be outdated, but must not make the worker lease a distant chunk. */
    private static final int MAX_HINT_DISTANCE_BLOCKS = 32;

    record Target(long entityId, BlockPosition hint, int argument) {}

    interface Body {
        void apply(ActionTransaction transaction, Entity entity, int argument);
    }

    @Override
    public Target decodePayload(byte[] payload) {
        ByteBuffer fields = Payloads.wrapPayload(payload, PAYLOAD_BYTES);
        return new Target(
                fields.getLong(),
                new BlockPosition(fields.getInt(), fields.getInt(), fields.getInt()),
                fields.getInt());
    }

    @Override
    public void authorize(Target target, Authorization authorization) {
        if (authorization.getActor().position().computeSquaredDistance(target.hint())
                > MAX_HINT_DISTANCE_BLOCKS * MAX_HINT_DISTANCE_BLOCKS) {
            authorization.requireReach(target.hint());
        }
    }

    @Override
    public void declareResources(Target target, ResourceDeclaration resources) {
        resources.addChunk(target.hint());
    }

    @Override
    public void apply(Target target, ActionTransaction transaction) {
        Entity entity = transaction.getEntity(target.entityId(), target.hint());
        transaction.requireReach(entity.getBlockPosition());
        if (entity.getType() != entityType) {
            throw new RejectionException(
                    "wrong type of entity: type=%d expectedType=%d".formatted(entity.getType(), entityType));
        }
        body.apply(transaction, entity, target.argument());
    }
}
