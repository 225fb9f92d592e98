package dev.wildhearth.checker;

import dev.wildhearth.checker.Effect.BlockChange;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.TriggerExplosion;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** What the explosion actions must change. */
final class ExplosionModel {
    private static final int BLAST_RADIUS = 3;

    private ExplosionModel() {}

    static void expectCraters(TriggerExplosion action, EditChanges changes) {
        var missingCounts = new Long2IntOpenHashMap();
        action.getCentersList()
                .forEach(center ->
                        missingCounts.addTo(Location.ofBlock(center).resourceId(), action.getBlocksPerCenter()));
        changes.getBlocks()
                .forEach((location, blockChanges) -> missingCounts.addTo(location.resourceId(), -blockChanges.size()));
        changes.getBlocks()
                .values()
                .removeIf(blockChanges -> blockChanges.stream().allMatch(ExplosionModel::isCraterChange));
        missingCounts.forEach((chunkId, missingCount) -> {
            if (missingCount != 0) {
                changes.reportMismatch("crater has the wrong size: chunk=%s missingBlockCount=%d"
                        .formatted(ResourceIds.formatId(chunkId), missingCount));
            }
        });
    }

    /** Allows the destruction of blocks in range of a detonated explosive, whose containers empty into the inventory. */
    static void expectChainReaction(IgniteExplosive action, Location inventory, EditChanges changes) {
        changes.expectBlock(
                Location.ofBlock(action.getPosition()), GameDefinitions.AIR, type -> type == GameDefinitions.EXPLOSIVE);
        var explosives = new ArrayDeque<>(List.of(action.getPosition()));
        while (!explosives.isEmpty()) {
            for (Position position : listPositionsInRange(explosives.remove())) {
                Location location = Location.ofBlock(position);
                changes.expectContentsMove(location, inventory);
                if (changes.getBlocks().containsKey(location)) {
                    int blockType = changes.expectBlock(location, GameDefinitions.AIR, GameDefinitions::isDestructible);
                    if (blockType == GameDefinitions.EXPLOSIVE) {
                        explosives.add(position);
                    } else if (GameDefinitions.isChest(blockType)) {
                        changes.expectContainer(location, false);
                    }
                }
            }
        }
    }

    private static boolean isCraterChange(BlockChange change) {
        return change.previousType() == GameDefinitions.AIR
                ? change.type() == GameDefinitions.RUBBLE
                : change.type() == GameDefinitions.AIR && GameDefinitions.isDestructible(change.previousType());
    }

    private static List<Position> listPositionsInRange(Position center) {
        var positions = new ArrayList<Position>();
        for (int x = Math.max(0, center.getX() - BLAST_RADIUS); x <= center.getX() + BLAST_RADIUS; x++) {
            for (int y = Math.max(0, center.getY() - BLAST_RADIUS); y <= center.getY() + BLAST_RADIUS; y++) {
                for (int z = Math.max(0, center.getZ() - BLAST_RADIUS); z <= center.getZ() + BLAST_RADIUS; z++) {
                    int squaredDistance = Math.powExact(x - center.getX(), 2)
                            + Math.powExact(y - center.getY(), 2)
                            + Math.powExact(z - center.getZ(), 2);
                    if (squaredDistance <= BLAST_RADIUS * BLAST_RADIUS) {
                        positions.add(
                                Position.newBuilder().setX(x).setY(y).setZ(z).build());
                    }
                }
            }
        }
        return positions;
    }
}
