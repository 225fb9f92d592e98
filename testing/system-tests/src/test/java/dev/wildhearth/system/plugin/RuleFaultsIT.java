package dev.wildhearth.system.plugin;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.world.ContainerSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with small heaps survive a rule that cannot be aborted, and a machine across a gigabyte of containers. */
class RuleFaultsIT {
    private static final int BLOCKING_ACTION_ID = 1000;
    private static final Action GRANT = Actions.grantItems(List.of(Actions.createItems(1, 1)), 0, 0);
    private static final String SOURCE = """
            import dev.wildhearth.api.*;

            public class BlockingPlugin implements GamePlugin, Rule<byte[], ActionTransaction> {
                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, this);
                    var registrationExecutor = java.util.concurrent.Executors.newFixedThreadPool(1);
                    registrationExecutor.execute(() -> {});
                    registry.addAction(1001, new Rule<Byte, ActionTransaction>() {
                        public Byte decodePayload(byte[] payload) {
                            return payload[0];
                        }

                        public void apply(Byte kind, ActionTransaction transaction) {
                            Runnable task = () -> { throw new RejectionException("background failure " + kind); };
                            switch (kind) {
                                case 0 -> new Thread(task).start();
                                case 1 -> Thread.startVirtualThread(task);
                                case 2 -> java.util.concurrent.ForkJoinPool.commonPool().execute(task);
                                case 4 -> Thread.ofPlatform().inheritInheritableThreadLocals(false).start(task);
                                case 5 -> runInCompletionHandler(task);
                                default -> registrationExecutor.execute(task);
                            }
                        }
                    });
                }

                static void runInCompletionHandler(Runnable task) {
                    try {
                        java.nio.channels.AsynchronousFileChannel.open(java.nio.file.Path.of("/dev/null")).read(
                                java.nio.ByteBuffer.allocate(1), 0, task, new java.nio.channels.CompletionHandler<>() {
                                    public void completed(Integer byteCount, Runnable attachment) { attachment.run(); }
                                    public void failed(Throwable failure, Runnable attachment) { attachment.run(); }
                                });
                    } catch (java.io.IOException e) {
                        throw new java.io.UncheckedIOException(e);
                    }
                }

                public byte[] decodePayload(byte[] payload) {
                    return payload;
                }

                public void apply(byte[] payload, ActionTransaction transaction) {
                    new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
                }
            }
            """;

    private static PluginCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new PluginCluster(directory, "BlockingPlugin", SOURCE);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void rejectsEditThatBlocksItsThreadAndReplacesOnlyThatWorker() {
        WildhearthClient player = cluster.connectPlayer(1);

        EditResult result = awaitResult(player.submitAsync(new Action(BLOCKING_ACTION_ID, ByteString.EMPTY, null)));

        assertThat(result.reason()).isEqualTo("rule timed out: ruleId=1000");
        Polling.waitUntil(
                () -> {
                    saveEdit(player, Actions.grantItems(List.of(), 0, 0));
                    return cluster.countLogLines("started: id=") == 3;
                },
                RunningCluster.TIMEOUT,
                () -> "no worker was replaced");
        cluster.waitUntilReplaced();
        saveEdit(player, GRANT);
        assertThat(cluster.countLogLines("playerId=1 sequenceNumber=1 actionId=1000"))
                .isOne();
        assertThat(cluster.countLogLines("acquireUninterruptibly")).isEqualTo(2);
        assertThat(cluster.countLogLines("replacing this process")).isOne();
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 1, 2, 3, 4, 5})
    void survivesUncaughtExceptionInThreadOfPlugin(byte threadKind) {
        WildhearthClient player = cluster.connectPlayer(10 + threadKind);

        var result = player.submitAsync(new Action(1001, ByteString.copyFrom(new byte[] {threadKind}), null));

        Polling.waitUntil(
                () -> cluster.countLogLines("background failure " + threadKind) > 0,
                RunningCluster.TIMEOUT,
                () -> "the exception was not logged");
        assertThat(cluster.countLogLines("terminating after")).isZero();
        assertThat(awaitResult(result)).matches(EditResult::isSaved);
    }

    @Test
    void suspendsAndRemovesConveyorThatExceedsTheHeap() {
        WildhearthClient admin = cluster.connectPlayer(2);
        List<Position> containers = IntStream.range(0, 256)
                .mapToObj(index -> Actions.createPosition(index % 16 * 16, 230, index / 16 * 16))
                .toList();
        for (Position container : containers) {
            IntStream.range(0, 15)
                    .mapToObj(index -> admin.submitAsync(Actions.installContainer(InstallContainer.newBuilder()
                            .setPosition(container.toBuilder().setY(230 - index))
                            .setSlotCount(ContainerSpec.MAX_SLOT_COUNT)
                            .setStackLimit(64)
                            .build())))
                    .toList()
                    .forEach(result -> assertThat(awaitResult(result)).matches(EditResult::isSaved));
        }
        Position machine = Actions.createPosition(0, 240, 0);

        saveEdit(
                admin,
                Actions.installMachine(InstallMachine.newBuilder()
                        .setPosition(machine)
                        .setPeriodTicks(1)
                        .setConveyor(InstallMachine.Conveyor.newBuilder().addAllContainers(containers))
                        .build()));

        Polling.waitUntil(
                () -> cluster.countLogLines("suspending a machine that keeps failing: position=(0,240,0)") > 0,
                RunningCluster.TIMEOUT,
                () -> "machine was not suspended");
        saveEdit(admin, Actions.breakBlock(machine));
        assertThat(cluster.getCluster().findRunningNodes())
                .containsAll(cluster.getCluster().getLocalNodes());
    }
}
