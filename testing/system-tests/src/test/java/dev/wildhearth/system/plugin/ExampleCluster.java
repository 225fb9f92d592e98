package dev.wildhearth.system.plugin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real processes with two workers, the example plug-ins, and the terrain of the {@code custom-world} example. */
final class ExampleCluster implements AutoCloseable {
    final RunningCluster running;

    /** A client with its view, which is read on the client's event loop. */
    record Player(WildhearthClient client, WorldView view, Executor loop) {
        <T> T readView(Function<WorldView, T> reader) {
            return RunningCluster.awaitResult(CompletableFuture.supplyAsync(() -> reader.apply(view), loop));
        }

        void waitUntil(String description, Predicate<WorldView> condition) {
            Polling.waitUntil(
                    () -> readView(condition::test),
                    RunningCluster.TIMEOUT,
                    () -> "condition does not hold: " + description);
        }

        void moveTo(Position position) {
            loop.execute(() -> client.moveTo(position));
        }

        void waitForPosition(Position position) {
            waitUntil("position=" + position, _ -> client.getPosition().equals(Optional.of(position)));
        }
    }

    ExampleCluster(Path root, List<String> exampleNames) throws IOException {
        CommandResult.runCommand(
                        root,
                        "cluster init --workers 2 --gateways 1 --set world.side_chunks=64 --set world.partition_count=8 "
                                + String.join(" ", TestClusters.OPTIONS),
                        "--terrain",
                        getJar("custom-world"))
                .assertSuccess();
        exampleNames.forEach(name -> DurableFiles.copyFile(getJar(name), root.resolve("plugins/" + name + ".jar")));
        running = new RunningCluster(root);
    }

    static Path getJar(String exampleName) {
        return Path.of(System.getProperty("examples.jarPattern").formatted(exampleName));
    }

    /** The payload is {@code fields} as big-endian 32-bit integers. */
    static Action createAction(int actionId, int... fields) {
        var payload = ByteBuffer.allocate(fields.length * Integer.BYTES);
        payload.asIntBuffer().put(fields);
        return new Action(actionId, ByteString.copyFrom(payload), null);
    }

    /** Returns once the player has logged in, with a view radius of one chunk. */
    Player connectPlayer(long playerId, String... permissions) {
        String options = Stream.of(permissions)
                .map(permission -> " --permission " + permission)
                .collect(Collectors.joining());
        String token = running.runCommand("token issue --player " + playerId + options)
                .assertSuccess()
                .strip();
        var view = new WorldView();
        ClientLoop loop = running.getClientLoop();
        ClientSettings settings =
                ClientSettings.DEFAULTS.withViewRadiusChunks(1).withEditTimeout(RunningCluster.TIMEOUT);
        var player = new Player(loop.startClient(() -> token, settings, view), view, loop::execute);
        player.waitUntil("a chunk is loaded", current -> current.getLoadedChunkCount() > 0);
        return player;
    }

    /** Kills the worker that holds the lease of {@code resource}, runs {@code body}, and starts the worker again. */
    void runWithKilledHolder(String resource, Runnable body) {
        List<NodeId> holder = List.of(NodeId.parse(
                running.queryJson("inspect lease " + resource).path("holder").asText()));
        running.getCluster().killNodes(holder);
        try {
            body.run();
        } finally {
            running.getCluster().startNodes(holder);
            running.getCluster().waitUntilServing(holder, RunningCluster.TIMEOUT);
        }
    }

    /** Returns the world's total of each of {@code itemTypes}, from one census. */
    List<Long> countItems(int... itemTypes) {
        JsonNode totals = running.queryJson("world census").path("totals_by_type");
        return IntStream.of(itemTypes)
                .mapToObj(type -> totals.path(Integer.toString(type)).asLong())
                .toList();
    }

    @Override
    public void close() {
        running.close();
    }
}
