package dev.wildhearth.examples.claims;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Claims a chunk, or changes whom a claim admits. The payload is x, y and z of a block in the chunk, as big-endian 32-bit
 * integers, and then {@link Claim#memberPermission} in UTF-8.
 */
final class ClaimChunk implements Rule<ClaimChunk.Request, ActionTransaction> {
    static final int MAX_CLAIM_COUNT = 16;
    private static final int MAX_PERMISSION_BYTES = 64;

    record Request(BlockPosition position, String memberPermission) {}

    @Override
    public Request decodePayload(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        var position = new BlockPosition(buffer.getInt(), buffer.getInt(), buffer.getInt());
        if (buffer.remaining() > MAX_PERMISSION_BYTES) {
            throw new RejectionException("permission is too long: maxPermissionBytes=" + MAX_PERMISSION_BYTES);
        }
        return new Request(position, Claim.readText(buffer));
    }

    @Override
    public void authorize(Request request, Authorization authorization) {
        authorization.requireReach(request.position());
    }

    @Override
    public void declareResources(Request request, ResourceDeclaration resources) {
        resources.addChunkWithBlocks(request.position());
    }

    @Override
    public void apply(Request request, ActionTransaction transaction) {
        Actor actor = transaction.getActor();
        Optional<Claim> existing = Claim.findClaim(request.position(), transaction);
        if (existing.isPresent() && !existing.get().isManagedBy(actor)) {
            throw existing.get().createRejection(request.position());
        }
        if (existing.isEmpty()
                && !Claim.hasIndexEntry(actor.playerId(), request.position(), transaction)
                && Claim.addToClaimCount(actor.playerId(), 1, transaction) > MAX_CLAIM_COUNT
                && !actor.hasPermission(Actor.ADMIN_PERMISSION)
                && Claim.removeLostClaims(actor.playerId(), transaction) > MAX_CLAIM_COUNT) {
            throw new RejectionException("too many claims: maxClaimCount=" + MAX_CLAIM_COUNT);
        }
        if (existing.isEmpty()) {
            Claim.setIndexEntry(actor.playerId(), request.position(), true, transaction);
        }
        long ownerId = existing.map(Claim::ownerId).orElse(actor.playerId());
        new Claim(ownerId, request.memberPermission()).saveClaim(request.position(), transaction);
    }
}
