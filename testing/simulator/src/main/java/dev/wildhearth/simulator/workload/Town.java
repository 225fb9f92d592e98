package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.util.List;
import java.util.stream.Stream;

/** The contended part of the world: four chunks of four areas, and two distant chunks whose leases often go idle. */
public final class Town {
    /** The x and z at which the four chunks meet. */
    private static final int CENTER = SimulationSettings.WORLD_SIDE_CHUNKS * BlockPosition.CHUNK_SIDE / 2;

    /** Above all terrain. */
    public static final int BUILDING_HEIGHT = 230;

    /** Within reach of the building positions and of the chests at the center. */
    static final Position WORKING_POSITION = createPosition(0, 235, 0);

    /** One chest in each of the four chunks, in lock order. No machine changes them, so their views converge. */
    public static final List<Position> CHESTS = listCorners(240);

    /** One chest in each of the four chunks, in lock order, for machines and players. */
    public static final List<Position> MACHINE_CHESTS = listCorners(241);

    static final List<Position> DISTANT_CHESTS = List.of(createPosition(-20, 240, -1), createPosition(20, 240, 0));
    static final List<Position> ALL_CHESTS = Stream.of(CHESTS, MACHINE_CHESTS, DISTANT_CHESTS)
            .flatMap(List::stream)
            .toList();

    private Town() {}

    /** Returns the position at an offset from the center. */
    public static Position createPosition(int offsetX, int y, int offsetZ) {
        return Actions.createPosition(CENTER + offsetX, y, CENTER + offsetZ);
    }

    /** Installs a chest with {@code stoneCount} stone and {@code amuletCount} unique items. */
    public static Action installChest(Position position, int stoneCount, int amuletCount) {
        return Actions.installContainer(InstallContainer.newBuilder()
                .setPosition(position)
                .setSlotCount(12)
                .setStackLimit(64)
                .addItems(Actions.createItems(NaturalBlocks.STONE, stoneCount))
                .setUniqueItemType(Materials.AMULET)
                .setUniqueItemCount(amuletCount)
                .build());
    }

    /** Installs a conveyor, whose label is {@code label}, directly above the first of {@code containers}. */
    public static Action installConveyor(String label, List<Position> containers, boolean isRing, int periodTicks) {
        Position first = containers.getFirst();
        return Actions.installMachine(InstallMachine.newBuilder()
                .setPosition(first.toBuilder().setY(first.getY() + 1))
                .setPeriodTicks(periodTicks)
                .setLabel(label)
                .setConveyor(InstallMachine.Conveyor.newBuilder()
                        .addAllContainers(containers)
                        .setIsRing(isRing))
                .build());
    }

    /** Changes one block in each of the four chunks. No game state makes it fail. */
    public static Action changeAllChunks() {
        return Actions.triggerExplosion(listCorners(250), 1);
    }

    /** Returns the block of each of the four chunks that touches the center, in lock order. */
    public static List<Position> listCorners(int y) {
        return List.of(
                createPosition(-1, y, -1), createPosition(0, y, -1), createPosition(-1, y, 0), createPosition(0, y, 0));
    }
}
