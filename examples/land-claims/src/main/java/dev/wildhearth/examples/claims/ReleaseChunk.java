package dev.wildhearth.examples.claims;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;

/** Removes a claim. The payload is x, y and z of a block in the chunk, as big-endian 32-bit integers. */
final class ReleaseChunk implements Rule<BlockPosition, ActionTransaction> {
    @Override
    public BlockPosition decodePayload(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        return new BlockPosition(buffer.getInt(), buffer.getInt(), buffer.getInt());
    }

    @Override
    public void authorize(BlockPosition position, Authorization authorization) {
        authorization.requireReach(position);
    }

    @Override
    public void apply(BlockPosition position, ActionTransaction transaction) {
        Claim claim = Claim.findClaim(position, transaction)
                .orElseThrow(() -> new RejectionException("no claim: position=" + position));
        if (!claim.isManagedBy(transaction.getActor())) {
            throw claim.createRejection(position);
        }
        Claim.removeClaim(position, transaction);
        Claim.setIndexEntry(claim.ownerId(), position, false, transaction);
        Claim.addToClaimCount(claim.ownerId(), -1, transaction);
    }
}
