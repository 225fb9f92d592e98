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
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Explosions remove blocks, but never destroy the contents of a container. */
final class ExplosionRules {
    private static final String EXPLODE_PERMISSION = "explode";
    private static final int BLAST_RADIUS = 3;
    /** Keeps a chain reaction within the resource limit. Explosives beyond it stay intact. */
    private static final int MAX_CHAIN_LENGTH = 256;

    private static final int MAX_CRATER_RADIUS = 24;

    /** Nearest first. */
    private static final List<Offset> OFFSETS = listOffsets();

    private record Offset(int x, int y, int z) {

        int computeSquaredLength() {
            return x * x + y * y + z * z;
        }

        @Nullable
        BlockPosition addTo(BlockPosition center, Transaction transaction) {
            return transaction.isInsideWorld(center.x() + x, center.y() + y, center.z() + z)
                    ? new BlockPosition(center.x() + x, center.y() + y, center.z() + z)
                    : null;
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
        transaction.setBlock(origin, NaturalBlocks.AIR);
        var chain = new ArrayList<>(List.of(origin));
        for (int index = 0; index < chain.size(); index++) {
            detonateExplosive(transaction, chain.get(index), chain);
        }
    }

    private static void detonateExplosive(
            ActionTransaction transaction, BlockPosition center, List<BlockPosition> chain) {
        for (Offset offset : OFFSETS) {
            if (offset.computeSquaredLength() > BLAST_RADIUS * BLAST_RADIUS) {
                return;
            }
            BlockPosition position = offset.addTo(center, transaction);
            if (position == null) {
                continue;
            }
            int blockType = transaction.getBlock(position);
            boolean isDestroyed = blockType == Materials.EXPLOSIVE
                    ? chain.size() < MAX_CHAIN_LENGTH && chain.add(position)
                    : Materials.isBuildable(blockType)
                            && transaction.findMachine(position).isEmpty()
                            && salvageContainer(transaction, position);
            if (isDestroyed) {
                transaction.setBlock(position, NaturalBlocks.AIR);
            }
        }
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
        Iterator<Offset> offsets = OFFSETS.iterator();
        int changedCount = 0;
        while (changedCount != blockCount) {
            if (!offsets.hasNext()) {
                throw new RejectionException(
                        "too few blocks in range: blocksPerCenter=" + blockCount + " center=" + center);
            }
            BlockPosition position = offsets.next().addTo(center, transaction);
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
        if (Materials.isBuildable(blockType)
                && transaction.findContainer(position).isEmpty()
                && transaction.findMachine(position).isEmpty()) {
            transaction.setBlock(position, NaturalBlocks.AIR);
            return true;
        }
        return false;
    }

    private static List<Offset> listOffsets() {
        int side = 2 * MAX_CRATER_RADIUS + 1;
        return IntStream.range(0, side * side * side)
                .mapToObj(index -> new Offset(
                        index % side - MAX_CRATER_RADIUS,
                        index / (side * side) - MAX_CRATER_RADIUS,
                        index / side % side - MAX_CRATER_RADIUS))
                .filter(offset -> Math.max(Math.abs(offset.x), Math.abs(offset.z)) < BlockPosition.CHUNK_SIDE)
                .sorted(Comparator.comparingInt(Offset::computeSquaredLength))
                .toList();
    }
}
