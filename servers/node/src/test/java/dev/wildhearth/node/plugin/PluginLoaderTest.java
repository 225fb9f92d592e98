package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.testing.PluginJars;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PluginLoaderTest {
    private static final Actor ACTOR = new Actor(1, new BlockPosition(0, 220, 0), List.of());
    private static final Actor OTHER_ACTOR = new Actor(2, ACTOR.position(), List.of());

    /** String literals are interned, so a plug-in can name this object. */
    private static final Object LOCK = "wildhearth test lock";

    /** The system property in which a rule retains memory. */
    private static final String RETAINED_ARRAY_KEY = "wildhearth.test.retainedArray";

    private static final int FAULTY_RULE_ID = 1000;
    private static final int CORRECT_RULE_ID = 1001;

    /** The faulty rule runs the statement as it decodes 0 bytes, or with 1 byte after it has created an item. */
    private static final String SOURCE = """
            import dev.wildhearth.api.*;
            import dev.wildhearth.world.*;

            public class TestPlugin implements GamePlugin {
                record CreateItem(boolean isFaulty) implements Rule<ItemStack, ActionTransaction> {
                    public ItemStack decodePayload(byte[] payload) {
                        if (payload.length == 2) {
                            throw new RejectionException("harmless");
                        }
                        runStatement(isFaulty && payload.length == 0);
                        return ItemStack.of(1, 1);
                    }

                    public void apply(ItemStack item, ActionTransaction transaction) {
                        transaction.declareCreated(item);
                        transaction.getActorInventory().addItems(item);
                        runStatement(isFaulty);
                        transaction.declareCreated(item);
                        transaction.getActorInventory().addItems(item);
                    }
                }

                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, new CreateItem(true));
                    registry.addAction(1001, new CreateItem(false));
                }

                static long countLeaves(int depth) {
                    return depth == 0 ? 1 : countLeaves(depth - 1) + countLeaves(depth - 1);
                }

                static void runStatement(boolean isEnabled) {
                    try {
                        if (isEnabled) { STATEMENT }
                    } catch (Exception ignored) {}
                }
            }
            """;

    @TempDir
    private Path directory;

    private final RecordingFaultListener faults = new RecordingFaultListener();

    @AfterEach
    void releaseRetainedArray() {
        System.getProperties().remove(RETAINED_ARRAY_KEY);
    }

    static List<String> listEndlessStatements() {
        return List.of(
                "while (true) {}",
                "while (true) { try { while (true) {} } catch (Throwable e) {} }",
                "countLeaves(100);",
                "class Table { static { countLeaves(100); } } new Table();",
                "java.util.stream.Stream.iterate(1, value -> value).anyMatch(value -> value == 0);",
                "Thread.sleep(Long.MAX_VALUE);");
    }

    @ParameterizedTest
    @MethodSource("listEndlessStatements")
    void rejectsAndSuspendsOnlyTheRuleThatDoesNotTerminate(String statement) throws IOException {
        TestWorld world = loadPlugin(statement);
        finishInitialCalls(world);

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                .isEqualTo("rule timed out: ruleId=1000");

        assertThat(Thread.currentThread().isInterrupted()).isFalse();
        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason()).startsWith("rule is suspended");
        assertThat(world.runAction(ACTOR, CORRECT_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(1, 1)).isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("listEndlessStatements")
    void rejectsIsolatedCallThatDoesNotTerminate(String statement) throws IOException {
        TestWorld world = loadPlugin(statement);
        // An initializer times out while the edit is deferred, so a later attempt finds the rule suspended.
        String expectedReason = statement.contains("static") ? "rule is suspended after a timeout" : "rule timed out";

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                .isEqualTo(expectedReason + ": ruleId=1000");

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason()).startsWith("rule is suspended");
        assertThat(world.runAction(ACTOR, CORRECT_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(1, 1)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsRuleOnCallingThreadUnlessItHasBlockedBefore(boolean hasBlocked) throws IOException {
        TestWorld world = loadPlugin(
                "if (Thread.currentThread().getName().equals(\"plugin-rules\")) { throw new AssertionError(); }",
                hasBlocked ? Set.of(FAULTY_RULE_ID) : Set.of());
        finishInitialCalls(world);

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                .isEqualTo(hasBlocked ? "rule failed: exception=AssertionError" : "");
    }

    @Test
    void reportsRuleThatBlocksTheCallingThread() throws IOException {
        TestWorld world = loadPlugin("synchronized (\"wildhearth test lock\") {}");
        finishInitialCalls(world);
        var outcome = new CompletableFuture<Outcome>();

        synchronized (LOCK) {
            Thread.ofPlatform().start(() -> outcome.complete(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1])));
            assertThat(faults.blockingRuleId.join()).isEqualTo(FAULTY_RULE_ID);
        }

        assertThat(outcome.join().reason()).isEqualTo("rule timed out: ruleId=1000");
        assertThat(world.countPlayerItems(1, 1)).isZero();
    }

    @Test
    void rejectsAndSuspendsRuleThatExhaustsTheHeap() throws IOException {
        TestWorld world = loadPlugin("System.out.print(new long[Integer.MAX_VALUE].length);");

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                .isEqualTo("worker is out of memory: ruleId=1000");

        assertThat(faults.isProcessDamaged).isDone();
        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason()).startsWith("rule is suspended");
        assertThat(world.runAction(ACTOR, CORRECT_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(1, 1)).isEqualTo(2);
    }

    @Test
    void abandonsUninterruptibleCallAndIgnoresWhatItDoesLater() throws IOException, InterruptedException {
        TestWorld world = loadPlugin("synchronized (\"wildhearth test lock\") {}");
        // Loads the rule's classes, because slow class loading would defer the call instead of rejecting it.
        assertThat(world.runAction(OTHER_ACTOR, CORRECT_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
        Thread ruleThread;
        synchronized (LOCK) {
            assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                    .isEqualTo("rule timed out: ruleId=1000");
            assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                    .startsWith("rule is suspended");
            assertThat(world.runAction(ACTOR, CORRECT_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
            assertThat(faults.isProcessDamaged.join()).isTrue();
            ruleThread = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread instanceof RuleThread rule && rule.isAbandoned())
                    .findAny()
                    .orElseThrow();
        }

        ruleThread.join();

        assertThat(world.countPlayerItems(1, 1)).isEqualTo(2);
    }

    @Test
    void runsRuleForOtherPlayersAfterCallThatIgnoresItsAbort() throws IOException {
        assertFaultSuspendsOnlyItsCaller("synchronized (\"wildhearth test lock\") {}");
    }

    @Test
    void runsRuleForOtherPlayersAfterHeapExhaustion() throws IOException {
        assertFaultSuspendsOnlyItsCaller("System.out.print(new long[Integer.MAX_VALUE].length);");
    }

    /** The rule retains 256 MiB, and each further run would lengthen the collector's pauses. */
    @Test
    void preventsFurtherAllocationByRuleThatHasExhaustedTheHeap() throws IOException {
        Path markerFile = directory.resolve("executed");
        TestWorld world = loadPlugin("""
                new java.io.File("%s").mkdir();
                System.getProperties().put("%s", new long[32 << 20]);
                System.out.print(new long[Integer.MAX_VALUE].length);
                """.formatted(markerFile, RETAINED_ARRAY_KEY));
        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason()).startsWith("worker is out of memory");
        Files.delete(markerFile);

        assertThat(world.runAction(OTHER_ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                .isEqualTo("worker is out of memory: ruleId=1000");
        assertThat(markerFile).doesNotExist();
    }

    @Test
    void limitsDecodingTime() throws IOException {
        TestWorld world = loadPlugin("while (true) {}");

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[0]).reason()).startsWith("rule timed out");
    }

    @Test
    void excludesClassInitializationFromRunTime() throws IOException {
        TestWorld world = loadPlugin("""
                class Table { static { long end = System.nanoTime() + 1_000_000_000; while (System.nanoTime() < end) {} } }
                new Table();
                """);

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1])).isEqualTo(Outcome.SAVED);
    }

    @Test
    void completesInitializerThatStartsAfterTheAbort() throws IOException {
        Path markerFile = directory.resolve("initialized");
        TestWorld world = loadPlugin("""
                class Table { static { new java.io.File("%s").mkdir(); } }
                try { while (true) {} } finally { new Table(); }
                """.formatted(markerFile));

        assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason()).startsWith("rule timed out");
        assertThat(markerFile).exists();
    }

    private void assertFaultSuspendsOnlyItsCaller(String statement) throws IOException {
        Path markerFile = Files.createFile(directory.resolve("faulty"));
        TestWorld world = loadPlugin("if (new java.io.File(\"%s\").exists()) { %s }".formatted(markerFile, statement));
        synchronized (LOCK) {
            assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).status())
                    .isEqualTo(Outcome.Status.REJECTED);
            Files.delete(markerFile);

            assertThat(world.runAction(OTHER_ACTOR, FAULTY_RULE_ID, new byte[1]))
                    .isEqualTo(Outcome.SAVED);
            assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[1]).reason())
                    .startsWith("rule is suspended");
        }
    }

    /** Runs the faulty rule without its statement until its calls are no longer isolated. */
    private static void finishInitialCalls(TestWorld world) {
        for (int count = 0; count < RuleGuard.INITIAL_ISOLATED_CALL_COUNT; count++) {
            assertThat(world.runAction(ACTOR, FAULTY_RULE_ID, new byte[2]).reason())
                    .isEqualTo("harmless");
        }
    }

    private TestWorld loadPlugin(String statement) throws IOException {
        return loadPlugin(statement, Set.of());
    }

    private TestWorld loadPlugin(String statement, Set<Integer> blockingRuleIds) throws IOException {
        Path jar = PluginJars.buildJar(directory, "TestPlugin", SOURCE.replace("STATEMENT", statement));
        // The compiler's garbage would count toward the baseline of HeapRecoveryCheck.
        System.gc();
        return new TestWorld(PluginLoader.loadPlugins(List.of(jar.toUri().toURL()), blockingRuleIds, faults)
                .toArray(GamePlugin[]::new));
    }
}
