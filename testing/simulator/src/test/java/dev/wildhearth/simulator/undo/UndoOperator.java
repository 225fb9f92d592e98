package dev.wildhearth.simulator.undo;

import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoProgress;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An administrator who runs undos on a simulated cluster, and reads the world's contents. */
public final class UndoOperator {
    final Undo undo;

    final UndoClients clients;

    private Runnable beforeWait = () -> {};

    public UndoOperator(SimulatedCluster cluster) {
        clients =
                new UndoClients(cluster.startClientHost(), cluster.getSettings().world(), result -> {
                    beforeWait.run();
                    cluster.getSimulation().waitUntil(result::isDone, Duration.ofMinutes(5));
                });
        undo = new Undo(clients);
    }

    public UndoReport revertEdits(UndoSelection selection) {
        return undo.revertEdits(selection, _ -> {});
    }

    /** Runs {@code action} once, after the command has begun to read the later changes of the selected edits. */
    public UndoReport revertEditsAround(UndoSelection selection, Runnable action) {
        return revertEditsAround(selection, UndoProgress.Phase.TRACING, action);
    }

    /** Runs {@code action} once, after the command has begun {@code phase}. */
    public UndoReport revertEditsAround(UndoSelection selection, UndoProgress.Phase phase, Runnable action) {
        var hasBegun = new AtomicBoolean();
        beforeWait = () -> {
            if (hasBegun.get()) {
                beforeWait = () -> {};
                action.run();
            }
        };
        return undo.revertEdits(selection, progress -> hasBegun.compareAndSet(false, progress.phase() == phase));
    }

    /** Runs {@code action} once, when the command has waited for {@code waitCount} results. */
    public UndoReport revertEditsAround(UndoSelection selection, int waitCount, Runnable action) {
        var remainingCount = new AtomicInteger(waitCount);
        beforeWait = () -> {
            if (remainingCount.getAndDecrement() == 0) {
                action.run();
            }
        };
        try {
            return revertEdits(selection);
        } finally {
            beforeWait = () -> {};
        }
    }

    public UndoReport previewEdits(UndoSelection selection) {
        return undo.previewEdits(selection, _ -> {});
    }

    public ErasedPlayers readErasedPlayers() {
        return clients.readErasedPlayers();
    }

    public Resource readResource(ResourceId resourceId) {
        var resources = new ArrayList<Resource>();
        clients.readResources(List.of(resourceId), resources::add);
        return resources.getFirst();
    }

    /** Describes the blocks, containers, item counts and machines of the town's chunks, and the inventories of {@code playerIds}. */
    public Map<String, Object> readContents(LongStream playerIds) {
        int sideChunks = SimulationSettings.WORLD_SIDE_CHUNKS;
        Stream<ResourceId> chunkIds = IntStream.range(0, sideChunks * sideChunks)
                .mapToObj(index -> ResourceId.ofChunk(index % sideChunks, index / sideChunks))
                .filter(id -> Math.abs(id.getChunkX() - sideChunks / 2) <= 2
                        && Math.abs(id.getChunkZ() - sideChunks / 2) <= 2);
        var contents = new TreeMap<String, Object>();
        clients.readResources(
                Stream.concat(chunkIds, playerIds.mapToObj(ResourceId::ofPlayer))
                        .toList(),
                resource -> addContents(resource, contents));
        return contents;
    }

    private static void addContents(Resource resource, Map<String, Object> contents) {
        resource.getContainers().forEach((key, container) -> {
            String name = Location.ofBlock(resource.getId(), key).toString();
            contents.put(name, container.getSpec());
            container.getSlots().stream()
                    .filter(stack -> !stack.isEmpty())
                    .collect(Collectors.toMap(stack -> name + " " + stack.withCount(1), ItemStack::count, Integer::sum))
                    .forEach(contents::put);
        });
        if (resource instanceof Chunk chunk) {
            contents.put(
                    chunk.getId() + " blocks",
                    Arrays.hashCode(
                            IntStream.range(0, 1 << 16).map(chunk::getBlock).toArray()));
            chunk.getEntities()
                    .asMap()
                    .forEach((key, entity) ->
                            contents.put(Location.ofBlock(chunk.getId(), key) + " entity", entity.id()));
            chunk.getMachines()
                    .forEach((index, machine) -> contents.put(
                            Location.ofBlock(chunk.getId(), index) + " machine",
                            Arrays.toString(machine.configuration())));
        }
    }
}
