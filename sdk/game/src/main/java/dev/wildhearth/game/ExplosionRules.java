package dev.wildhearth.game;

import static dev.wildhearth.game.Payloads.createBlockRule;
import static dev.wildhearth.game.Payloads.createRule;
import static dev.wildhearth.game.Payloads.toBlockPosition;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.TriggerExplosion;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Blast;
import dev.wildhearth.world.Blast.Offset;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explosions remove blocks, but never destroy the contents of a container. */
final class ExplosionRules {
    private static final String EXPLODE_PERMISSION = "explode";
    private static final int MAX_CRATER_RADIUS = 24;

    /** Nearest first. */
    private static final List<Offset> CRATER_OFFSETS = Offset.listNearestFirst(MAX_CRATER_RADIUS).stream()
            .filter(offset -> Math.max(Math.abs(offset.x()), Math.abs(offset.z())) < BlockPosition.CHUNK_SIDE)
            .toList();

    private record TransactionBlocks(Transaction transaction) implements Blast.Blocks {
        @Override
        public boolean isInsideWorld(int x, int y, int z) {
            return transaction.isInsideWorld(x, y, z);
        }

        @Override
        public int getBlock(BlockPosition position) {
            return transaction.getBlock(position);
        }
    }

    private ExplosionRules() {}

    static void registerRules(GameRegistry registry) {
        registry.addAction(
                ActionId.IGNITE_EXPLOSIVE_VALUE,
                createBlockRule(
                        IgniteExplosive.parser(), IgniteExplosive::getPosition, ExplosionRules::igniteExplosive));
        registry.addAction(
                ActionId.TRIGGER_EXPLOSION_VALUE,
                createRule(
                        TriggerExplosion.parser(),
                        (_, authorization) -> authorizeExplosion(authorization),
                        ExplosionRules::declareCenters,
                        ExplosionRules::triggerExplosion));
    }

    private static void igniteExplosive(IgniteExplosive action, ActionTransaction transaction) {
        BlockPosition origin = toBlockPosition(action.getPosition());
        if (transaction.getBlock(origin) != Materials.EXPLOSIVE) {
            throw new RejectionException("no explosive: position=" + origin);
        }
        Blast blast = Blast.traceChain(origin, new TransactionBlocks(transaction));
        if (action.hasBlastChecksum() && action.getBlastChecksum() != blast.computeChecksum()) {
            throw new RejectionException("blocks in the blast have changed: position=" + origin);
        }
        blast.explosives().forEach(position -> transaction.setBlock(position, NaturalBlocks.AIR));
        blast.blockTypes().forEach((position, blockType) -> {
            if (blockType != Materials.EXPLOSIVE
                    && transaction.getContent().isBuildable(blockType)
                    && transaction.findMachine(position).isEmpty()
                    && salvageContainer(transaction, position)) {
                transaction.setBlock(position, NaturalBlocks.AIR);
            }
        });
    }

    /** Moves what fits from an accessible container to the actor, and returns whether no container remains. */
    private static boolean salvageContainer(ActionTransaction transaction, BlockPosition position) {
        Inventory container = transaction.findContainer(position).orElse(null);
        if (container == null) {
            return true;
        }
        if (!transaction.getActor().canAccess(container.getSpec())) {
            return false;
        }
        for (int slotIndex = 0; slotIndex < container.getSpec().slotCount(); slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty() && transaction.getActorInventory().tryAddItems(stack)) {
                container.setSlot(slotIndex, ItemStack.EMPTY);
            }
        }
        if (container.getUsedSlotCount() > 0) {
            return false;
        }
        transaction.removeContainer(position);
        return true;
    }

    private static void authorizeExplosion(Authorization authorization) {
        if (!authorization.getActor().hasPermission(Actor.ADMIN_PERMISSION)) {
            authorization.requirePermission(EXPLODE_PERMISSION);
        }
    }

    private static void declareCenters(TriggerExplosion action, ResourceDeclaration resources) {
        action.getCentersList().forEach(center -> resources.addChunkWithBlocks(toBlockPosition(center)));
    }

    private static void triggerExplosion(TriggerExplosion action, ActionTransaction transaction) {
        action.getCentersList()
                .forEach(center -> createCrater(transaction, toBlockPosition(center), action.getBlocksPerCenter()));
    }

    private static void createCrater(Transaction transaction, BlockPosition center, int blockCount) {
        ResourceId chunkId = center.getChunkId();
        Iterator<Offset> offsets = CRATER_OFFSETS.iterator();
        int changedCount = 0;
        while (changedCount != blockCount) {
            if (!offsets.hasNext()) {
                throw new RejectionException(
                        "too few blocks in range: blocksPerCenter=" + blockCount + " center=" + center);
            }
            BlockPosition position = addOffset(center, offsets.next(), transaction);
            if (position != null && position.getChunkId().equals(chunkId) && toggleBlock(transaction, position)) {
                changedCount++;
            }
        }
    }

    private static boolean toggleBlock(Transaction transaction, BlockPosition position) {
        int blockType = transaction.getBlock(position);
        if (blockType == NaturalBlocks.AIR) {
            transaction.setBlock(position, Materials.RUBBLE);
            return true;
        }
        if (transaction.getContent().isBuildable(blockType)
                && transaction.findContainer(position).isEmpty()
                && transaction.findMachine(position).isEmpty()) {
            transaction.setBlock(position, NaturalBlocks.AIR);
            return true;
        }
        return false;
    }

    private static @Nullable BlockPosition addOffset(BlockPosition center, Offset offset, Transaction transaction) {
        int x = center.x() + offset.x();
        int y = center.y() + offset.y();
        int z = center.z() + offset.z();
        return transaction.isInsideWorld(x, y, z) ? new BlockPosition(x, y, z) : null;
    }
}
