package dev.wildhearth.node.plugin;

import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The child process of {@link SmallHeapTest}. Its sizes assume {@link #HEAP_OPTION}. */
final class SmallHeapMain {
    static final String HEAP_OPTION = "-Xmx128m";
    static final String NOT_RUN_PREFIX = "not run: ";

    /** The payload has the MiB that the rule retains, the MiB that it uses temporarily, and 1 for an oversized array. */
    static final String PLUGIN_SOURCE = """
            import dev.wildhearth.api.*;

            public class AllocatingPlugin implements GamePlugin, Rule<byte[], ActionTransaction> {
                static byte[] retainedArray;

                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, this);
                }

                public byte[] decodePayload(byte[] payload) {
                    return payload;
                }

                public void apply(byte[] payload, ActionTransaction transaction) {
                    System.setProperty("rule.hasRun", "true");
                    retainedArray = new byte[payload[0] << 20];
                    byte[] temporaryArray = new byte[payload[1] << 20];
                    long[] oversizedArray = new long[payload[2] * Integer.MAX_VALUE];
                }
            }
            """;

    enum Scenario {
        /** The rule exhausts the heap and retains nothing. */
        NO_RETENTION,
        /** The rule exhausts the heap and retains over an eighth of it, but less than a quarter. */
        RETENTION_BY_RULE,
        /** The rule exhausts the heap, of which less than a quarter was free before its first call. */
        EARLIER_RETENTION,
        /** A correct rule runs while a background task holds the free memory, which that task then releases. */
        RETENTION_BY_BACKGROUND_TASK,
        /** Likewise, but the heap has new garbage when the rule is next called. */
        GARBAGE_AFTER_RELEASE,
        /** Like {@link #RETENTION_BY_BACKGROUND_TASK}, but the player of the first edit makes the last one. */
        SAME_PLAYER_AFTER_RELEASE
    }

    private static final String RUN_PROPERTY = "rule.hasRun";
    private static final List<byte[]> RETAINED_ARRAYS = new ArrayList<>();

    private final TestWorld world;
    private long lastPlayerId;

    private SmallHeapMain(Path jar) throws IOException {
        System.gc();
        world = new TestWorld(
                PluginLoader.loadPlugins(List.of(jar.toUri().toURL()), Set.of(), new RecordingFaultListener())
                        .toArray(GamePlugin[]::new));
        // Later calls run on this thread, so a slow machine cannot cause an abandoned call.
        for (int count = 0; count < RuleGuard.INITIAL_ISOLATED_CALL_COUNT; count++) {
            var _ = runEdit(0, 0, 0);
        }
    }

    /** The arguments are the jar, a {@link Scenario}, and the file for the outcomes of its first and last edit. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        Scenario scenario = Scenario.valueOf(arguments[1]);
        if (scenario == Scenario.EARLIER_RETENTION) {
            fillHeap(24 << 20);
        }
        var process = new SmallHeapMain(Path.of(arguments[0]));
        long initialPlayerId = process.lastPlayerId;
        String firstOutcome = switch (scenario) {
            case NO_RETENTION, EARLIER_RETENTION -> process.runEdit(0, 0, 1);
            case RETENTION_BY_RULE -> process.runEdit(30, 0, 1);
            case RETENTION_BY_BACKGROUND_TASK, GARBAGE_AFTER_RELEASE, SAME_PLAYER_AFTER_RELEASE ->
                process.runEditDuringBackgroundTask();
        };
        if (scenario == Scenario.GARBAGE_AFTER_RELEASE) {
            Thread.sleep(RuleTimer.CHECK_PERIOD.multipliedBy(40));
            // This array exceeds the young generation, so it counts as used until a full collection.
            RETAINED_ARRAYS.add(new byte[48 << 20]);
            RETAINED_ARRAYS.clear();
        }
        if (scenario == Scenario.SAME_PLAYER_AFTER_RELEASE) {
            process.lastPlayerId = initialPlayerId;
        }
        Files.write(Path.of(arguments[2]), List.of(firstOutcome, process.runEdit(0, 0, 0)));
    }

    private String runEditDuringBackgroundTask() {
        CompletableFuture.runAsync(() -> fillHeap(8 << 20)).join();
        String outcome = runEdit(0, 16, 0);
        // This edit is deferred until the recovery check has ended, so the check precedes the release.
        var _ = runEdit(0, 0, 0);
        RETAINED_ARRAYS.clear();
        System.gc();
        return outcome;
    }

    /** Runs the rule for a new player, and returns "saved" or the reason of its rejection, which is marked if the rule did not run. */
    private String runEdit(int retainedMebibytes, int temporaryMebibytes, int oversizedArrayCount) {
        var actor = new Actor(++lastPlayerId, new BlockPosition(0, 220, 0), List.of());
        byte[] payload = {(byte) retainedMebibytes, (byte) temporaryMebibytes, (byte) oversizedArrayCount};
        System.clearProperty(RUN_PROPERTY);
        Outcome outcome = world.runAction(actor, 1000, payload);
        String prefix = Boolean.getBoolean(RUN_PROPERTY) ? "" : NOT_RUN_PREFIX;
        return prefix + (outcome.equals(Outcome.SAVED) ? "saved" : outcome.reason());
    }

    /** Retains all memory except {@code freeBytes}. */
    private static void fillHeap(int freeBytes) {
        System.gc();
        Runtime runtime = Runtime.getRuntime();
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        for (; usedBytes < runtime.maxMemory() - freeBytes; usedBytes += 1 << 16) {
            RETAINED_ARRAYS.add(new byte[1 << 16]);
        }
    }
}
