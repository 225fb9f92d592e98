package dev.wildhearth.gateway.presence;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The cost of one update interval for one moving player: publishing the move, and encoding the nearby players. */
public class PresenceBenchmark extends Microbenchmark {
    private static final int PLAYER_COUNT = 3000;
    private static final int VIEW_RADIUS_CHUNKS = 6;

    /** At 160 the players are a crowd, and at 4096 each sees about five others. */
    @Param({"160", "4096"})
    public int sideBlocks;

    private final Simulation simulation = new Simulation(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<PlayerPresence> players = new ArrayList<>();
    private final List<BlockPosition> origins = new ArrayList<>();
    private final FrameBuilder frame = new FrameBuilder();

    @Setup
    public void addPlayers() {
        var service = new PresenceService(
                simulation.addNode(new NodeId(Role.GATEWAY, 0)).start(), PresenceSettings.DEFAULTS);
        for (long playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
            origins.add(new BlockPosition(random.nextInt(sideBlocks), 180, random.nextInt(sideBlocks)));
            var actor = new Actor(playerId, origins.getLast(), List.of());
            players.add(service.addPlayer(actor, 1, OptionalInt.of(VIEW_RADIUS_CHUNKS), () -> {}));
        }
    }

    @Benchmark
    @OperationsPerInvocation(PLAYER_COUNT)
    public int updatePlayers() {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            BlockPosition origin = origins.get(index);
            players.get(index).setPosition(new BlockPosition(origin.x() + random.nextInt(4), origin.y(), origin.z()));
        }
        simulation.runFor(PresenceSettings.DEFAULTS.updateInterval());
        int frameBytes = 0;
        for (PlayerPresence player : players) {
            player.writeUpdate(frame);
            frameBytes += frame.getSizeBytes();
            frame.clear();
        }
        return frameBytes;
    }
}
