package dev.wildhearth.examples.claims;

import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Vetoes every change of a claimed chunk that comes from outside the claim's members, whichever rule made it. */
final class ClaimProtection implements Interceptor {
    @Override
    public void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction) {
        ResourceId allowedChunkId = null;
        for (WorldChange change : changes) {
            ResourceId chunkId = change.position().getChunkId();
            if (chunkId.equals(allowedChunkId)) {
                continue;
            }
            Optional<Claim> claim = Claim.findClaim(change.position(), transaction);
            if (claim.isEmpty() || isAllowed(claim.get(), transaction)) {
                allowedChunkId = chunkId;
            } else if (transaction.findAuthorId().isPresent()) {
                throw claim.get().createRejection(change.position());
            } else if (isInflow(change, transaction)) {
                // Reverting one block, unlike a rejection, lets the fluid continue in its other directions.
                transaction.setBlock(change.position(), NaturalBlocks.AIR);
            }
        }
    }

    /** A machine or block is allowed if it belongs to the claim's owner, or is on that player's land. */
    private static boolean isAllowed(Claim claim, InterceptorTransaction transaction) {
        Optional<Actor> actor = transaction.findActor();
        if (actor.isPresent()) {
            return claim.admitsActor(actor.get());
        }
        return transaction.findAuthorId().equals(OptionalLong.of(claim.ownerId()))
                || transaction
                        .findSourcePosition()
                        .flatMap(source -> Claim.findClaim(source, transaction))
                        .filter(sourceClaim -> sourceClaim.ownerId() == claim.ownerId())
                        .isPresent();
    }

    /** Changes without an author are the game's own, but a player can cause a flood. */
    private static boolean isInflow(WorldChange change, InterceptorTransaction transaction) {
        return change instanceof WorldChange.BlockChange block
                && block.previousType() == NaturalBlocks.AIR
                && transaction.getContent().isReplaceable(block.type());
    }
}
