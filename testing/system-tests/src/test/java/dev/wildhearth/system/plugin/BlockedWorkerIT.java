package dev.wildhearth.system.plugin;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.node.plugin.RuleGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules fail on the event loop, after every worker has run them many times without a fault. */
class BlockedWorkerIT {
    private static final String SOURCE = """
            import dev.wildhearth.api.*;
            import dev.wildhearth.world.*;
            import java.util.*;

            public class LatePlugin implements GamePlugin {
                static final List<byte[]> RETAINED = new LinkedList<>();

                record Fault<T extends Transaction>(java.util.function.Consumer<T> body) implements Rule<Boolean, T> {
                    public Boolean decodePayload(byte[] payload) {
                        return payload.length > 0;
                    }

                    public void apply(Boolean isFaulty, T transaction) {
                        if (isFaulty) {
                            body.accept(transaction);
                        }
                    }
                }

                public void registerRules(GameRegistry registry) {
                    registry.addAction(1000, new Fault<>(_ -> new java.util.concurrent.Semaphore(0).acquireUninterruptibly()));
                    registry.addAction(1001, new Fault<>(_ -> { while (true) { RETAINED.add(new byte[16]); } }));
                }
            }
            """;

    private PluginCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new PluginCluster(directory, "LatePlugin", SOURCE);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void rejectsEditThatHasBlockedOneWorkerAndReplacesThatWorker() {
        WildhearthClient player = cluster.connectPlayer(1);
        finishInitialCalls(player, 1000);

        String reason =
                awaitResult(player.submitAsync(createFaultyAction(1000))).reason();

        assertThat(reason).isEqualTo("rule timed out: ruleId=1000");
        assertThat(cluster.countLogLines("actionId=1000 reason=rule timed out")).isOne();
        cluster.waitUntilReplaced();
        assertThat(cluster.countLogLines("aborting a game rule that has timed out: ruleId=1000"))
                .isEqualTo(2);
        assertThat(cluster.countLogLines("aborting a game rule that has timed out: ruleId=1000", "RuleThread.run"))
                .isOne();
        saveEdit(player, Actions.grantItems(List.of(), 0, 0));
    }

    @Test
    void rejectsEditThatFillsTheHeapAndReplacesItsWorker() {
        WildhearthClient player = cluster.connectPlayer(1);
        finishInitialCalls(player, 1001);

        String reason =
                awaitResult(player.submitAsync(createFaultyAction(1001))).reason();

        assertThat(reason).isEqualTo("worker is out of memory: ruleId=1001");
        cluster.waitUntilReplaced();
        saveEdit(player, Actions.grantItems(List.of(), 0, 0));
    }

    private static Action createFaultyAction(int actionId) {
        return new Action(actionId, ByteString.copyFrom(new byte[1]), null);
    }

    /** The anchors are in so many areas that each worker gets enough of the edits. */
    private static void finishInitialCalls(WildhearthClient player, int actionId) {
        IntStream.range(0, 4 * RuleGuard.INITIAL_ISOLATED_CALL_COUNT)
                .mapToObj(index -> player.submitAsync(
                        new Action(actionId, ByteString.EMPTY, Actions.createPosition(index / 8 * 128, 0, 0))))
                .toList()
                .forEach(result -> assertThat(awaitResult(result).isSaved()).isTrue());
    }
}
