package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.testing.PluginJars;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeout suspends a rule only for its caller, until several callers have timed out. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RuleSuspensionTest {
    private static final int ENDLESS_TYPE = 9;
    private static final String SOURCE = """
            import dev.wildhearth.api.*;

            public class TestPlugin implements GamePlugin {
                static void sleepMillis(int millis) {
                    try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); }
                }

                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, new Rule<Byte, ActionTransaction>() {
                        public Byte decodePayload(byte[] payload) {
                            sleepMillis(payload[0] == 22 ? 380 : 0);
                            return payload[0];
                        }

                        public void apply(Byte type, ActionTransaction transaction) {
                            transaction.setBlock(transaction.getActor().position(), type);
                        }
                    });
                    registry.addInterceptor(1001, (changes, transaction) -> {
                        int type = transaction.getBlock(changes.get(0).position());
                        while (type == 9) {}
                        sleepMillis(type == 21 || type == 22 ? 380 : 0);
                        sleepMillis(transaction.findAuthorId().orElse(0) == 30 ? 100 : 0);
                    });
                    registry.addInterceptor(1005, (changes, transaction) ->
                            sleepMillis(transaction.getBlock(changes.get(0).position()) == 21 ? 380 : 0));
                    registry.addBlockRule(1003, java.util.Set.of(500), (position, transaction) -> {
                        int type = transaction.getBlock(position);
                        while (type == 500 && position.y() == 220) {}
                        transaction.setBlock(position, 1);
                    });
                    registry.setSpawnRule(1004, transaction -> {
                        transaction.setBlock(transaction.getActor().position(), 1);
                        return transaction.getActor().position();
                    });
                    registry.addMachine(1002, new Rule<Byte, MachineTransaction>() {
                        public Byte decodePayload(byte[] payload) { return payload[0]; }

                        public void apply(Byte type, MachineTransaction transaction) {
                            while (type == 9) {}
                        }
                    });
                }
            }
            """;

    private TestWorld world;

    @BeforeEach
    void loadPlugin(@TempDir Path directory) throws IOException {
        Path jar = PluginJars.buildJar(directory, "TestPlugin", SOURCE);
        world = new TestWorld(PluginLoader.loadPlugins(List.of(jar.toUri().toURL()), Set.of(), new RuleFaultListener() {
                    @Override
                    public void onEventLoopBlocked(int ruleId) {}

                    @Override
                    public void onProcessDamaged() {}
                })
                .toArray(GamePlugin[]::new));
    }

    @Test
    void interceptorTimeoutSuspendsOnlyItsPlayer() {
        assertThat(setBlock(1, ENDLESS_TYPE).reason()).isEqualTo("rule timed out: ruleId=1001");

        assertThat(setBlock(1, 1).reason()).startsWith("rule is suspended");
        assertThat(setBlock(2, 1)).isEqualTo(Outcome.SAVED);
    }

    @Test
    void savesFastEditsAfterTimeoutsOfManyPlayers() {
        assertThat(setBlock(40, 1)).isEqualTo(Outcome.SAVED);

        for (int playerId = 1; playerId <= 20; playerId++) {
            assertThat(setBlock(playerId, ENDLESS_TYPE).status()).isEqualTo(Outcome.Status.REJECTED);
            assertThat(setBlock(40 + playerId, 1)).isEqualTo(Outcome.SAVED);
        }
    }

    /** The interceptor exceeds the short limit for player 30. */
    @Test
    void timeoutsOfManyPlayersSuspendSlowPlayersAndDelaySpawnRule() {
        long startNanos = System.nanoTime();
        List<String> reasons = IntStream.rangeClosed(1, 20)
                .mapToObj(playerId -> setBlock(playerId, ENDLESS_TYPE).reason())
                .takeWhile(reason -> !reason.startsWith("rule is suspended"))
                .toList();
        int refillCount = (int) ((System.nanoTime() - startNanos) / 4_000_000_000L);
        var position = new BlockPosition(30, 220, 0);
        world.spawnPlayer(new Actor(30, position, List.of()));

        assertThat(reasons).hasSizeBetween(8, 8 + refillCount).allMatch(reason -> reason.startsWith("rule timed out"));
        assertThat(world.getBlock(position)).isEqualTo(1);
    }

    @Test
    void machineTimeoutSuspendsNoOtherMachine() {
        world.update(transaction -> List.of(ENDLESS_TYPE, ENDLESS_TYPE + 1)
                .forEach(type -> transaction.setMachine(
                        new BlockPosition(type, 220, 0),
                        new Machine(1002, "test", new Machine.Schedule(1, 0), new byte[] {type.byteValue()}))));

        assertThat(world.advanceTicks(1)).map(Outcome::reason).containsExactly("rule timed out: ruleId=1002", "");
    }

    @Test
    void blocksOfOneEditTimeOutOnce() {
        world.update(transaction -> {
            for (int x = 0; x < 8; x++) {
                transaction.setBlock(new BlockPosition(x, 220, 0), 500);
            }
        });

        assertThat(world.advanceTicks(1))
                .filteredOn(outcome -> outcome.reason().startsWith("rule timed out"))
                .as("timeouts of one edit's blocks")
                .hasSize(1);
    }

    @Test
    void updatesOtherBlocksInChunkOfLoopingBlock() {
        var position = new BlockPosition(5, 230, 5);
        world.update(transaction -> transaction.setBlock(new BlockPosition(0, 220, 0), 500));
        world.advanceTicks(1);
        world.update(transaction -> transaction.setBlock(position, 500));

        world.advanceTicks(5);

        assertThat(world.getBlock(position)).as("block beside a looping one").isEqualTo(1);
    }

    /** Type 21 is slow in two interceptors, and type 22 in the decoding and in one interceptor. */
    @ParameterizedTest
    @ValueSource(ints = {21, 22})
    void callsOfOneEditShareOneTimeout(int blockType) {
        assertThat(setBlock(1, blockType).reason()).startsWith("rule timed out");

        assertThat(setBlock(2, 1)).isEqualTo(Outcome.SAVED);
    }

    private Outcome setBlock(int playerId, int blockType) {
        return world.runAction(
                new Actor(playerId, new BlockPosition(playerId, 220, 0), List.of()), 1000, new byte[] {(byte) blockType
                });
    }
}
