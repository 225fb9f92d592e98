package dev.wildhearth.examples.claims;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Vetoes every change of a claimed chunk that comes from outside the claim's members, whichever rule made it. */
final class ClaimProtection implements Interceptor {
    @Override
    public void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction) {
        if (transaction.getRuleId() != ClaimsPlugin.RELEASE_CHUNK_ACTION_ID
                && transaction.getRuleId() != ClaimsPlugin.RELEASE_MACHINE_RULE_ID) {
            changes.forEach(change -> Claim.restoreClaim(change, transaction));
        }
        ResourceId allowedChunkId = null;
        for (WorldChange change : changes) {
            ResourceId chunkId = change.position().getChunkId();
            if (chunkId.equals(allowedChunkId)
                    || startsPluginMachine(change)
                    || spawnsWildEntity(change, transaction)) {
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
                // That block may be the one that stores the claim.
                claim.get().saveClaim(change.position(), transaction);
            }
        }
        transaction.findActor().ifPresent(actor -> recordAdmittedMachines(actor, changes, transaction));
        recordAdmittedEntities(changes, transaction);
    }

    /** An entity moves, so its owner is recorded for the whole chunk, and again in each chunk that admits it. */
    private static void recordAdmittedEntities(List<WorldChange> changes, InterceptorTransaction transaction) {
        for (WorldChange change : changes) {
            if (change instanceof WorldChange.EntityChange entity
                    && (entity.kind() == WorldChange.EntityChange.Kind.SPAWNED
                            || entity.kind() == WorldChange.EntityChange.Kind.ARRIVED
                            || entity.changesMotion())) {
                transaction
                        .findAuthorId()
                        .ifPresent(authorId -> Claim.findClaim(change.position(), transaction)
                                .filter(claim -> isAllowed(claim, transaction))
                                .ifPresent(claim -> claim.recordMember(
                                        authorId, Claim.getFirstBlock(change.position()), transaction)));
            }
        }
    }

    /** Such as the successor of a killed zombie, which rises at a home that may have been claimed since. */
    private static boolean spawnsWildEntity(WorldChange change, InterceptorTransaction transaction) {
        return change instanceof WorldChange.EntityChange entity
                && entity.kind() == WorldChange.EntityChange.Kind.SPAWNED
                && transaction
                        .findEntity(entity.entityId(), entity.position())
                        .filter(spawned -> spawned.getOwnerId() == Entity.NO_OWNER)
                        .isPresent();
    }

    private static void recordAdmittedMachines(
            Actor actor, List<WorldChange> changes, InterceptorTransaction transaction) {
        for (WorldChange change : changes) {
            if (change instanceof WorldChange.MachineChange machine
                    && machine.machine().isPresent()) {
                Claim.findClaim(change.position(), transaction)
                        .filter(claim -> claim.admitsActor(actor))
                        .ifPresent(claim -> claim.recordMember(actor.playerId(), change.position(), transaction));
            }
        }
    }

    /** Plug-ins keep the game's own machines in the bottom layer, and a claim must not keep them from starting. */
    private static boolean startsPluginMachine(WorldChange change) {
        return change instanceof WorldChange.MachineChange machine
                && machine.position().y() == 0
                && machine.previousMachine().isEmpty()
                && machine.machine().orElseThrow().ruleId() >= GameRegistry.FIRST_PLUGIN_RULE_ID;
    }

    /** A machine, entity or block is allowed if it is the owner's, or is on the owner's land and a member's or nobody's. */
    private static boolean isAllowed(Claim claim, InterceptorTransaction transaction) {
        Optional<Actor> actor = transaction.findActor();
        if (actor.isPresent()) {
            return claim.admitsActor(actor.get());
        }
        OptionalLong authorId = transaction.findAuthorId();
        if (authorId.equals(OptionalLong.of(claim.ownerId()))) {
            return true;
        }
        BlockPosition source = transaction.findSourcePosition().orElseThrow();
        return Claim.findClaim(source, transaction)
                        .filter(sourceClaim -> sourceClaim.ownerId() == claim.ownerId())
                        .isPresent()
                && (authorId.isEmpty()
                        || claim.hasMember(authorId.getAsLong(), source, transaction)
                        || claim.hasMember(authorId.getAsLong(), Claim.getFirstBlock(source), transaction));
    }

    /** Changes without an author are the game's own, but a player can cause a flood. */
    private static boolean isInflow(WorldChange change, InterceptorTransaction transaction) {
        return change instanceof WorldChange.BlockChange block
                && block.previousType() == NaturalBlocks.AIR
                && transaction.getContent().isReplaceable(block.type());
    }
}
