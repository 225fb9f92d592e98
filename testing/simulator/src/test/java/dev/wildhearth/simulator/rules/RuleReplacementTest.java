package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.player.SessionRuleTest;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Block updates, queries and content across a rollout. Version 1 lacks the block rule of version 0, and has other content. */
class RuleReplacementTest {
    private static final int RULE_ID = 1000;
    private static final int PLACE_ID = 1001;
    private static final int BLOCK_TYPE = 500;

    private int updateCount;
    private NodeId lastRuleWorkerId = TestCluster.getWorkerId(0);
    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withWorkerCount(2), (context, world) -> new ServerAssembly(context, world) {
                @Override
                public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
                    NodeId workerId = getContext().nodeId();
                    return createWorker(
                            settings,
                            lock,
                            createRules(workerId, "0"),
                            version -> Optional.of(createRules(workerId, version)));
                }
            });
    private final PlacementClient placement = new PlacementClient(cluster.servers.getAdminContext());
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void pendingUpdateSurvivesVersionWithoutItsRule() {
        cluster.saveEdit(player, PluginAssembly.createAction(PLACE_ID, 0));
        activateVersion(1, "1");
        cluster.runMillis(2000);
        updateCount = 0;

        activateVersion(2, "0");
        cluster.runMillis(35_000);

        assertThat(updateCount).isPositive();
    }

    @Test
    void queryAfterEditOfNewVersionRunsNewVersion() {
        cluster.waitUntil(startQuery()::isDone);
        NodeId queryWorkerId = lastRuleWorkerId;
        int editWorkerIndex = queryWorkerId.equals(TestCluster.getWorkerId(0)) ? 1 : 0;
        var edit = cluster.routeToWorker(editWorkerIndex, PluginAssembly.createAction(RULE_ID, 0));
        cluster.saveEdit(player, edit);
        // The query's worker acknowledges the rollout, but learns late that it is complete.
        cluster.getWorker(editWorkerIndex).pauseProcess();
        activateVersion(1, "1");
        Fault delay = cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.LOCK), List.of(queryWorkerId));
        cluster.getWorker(editWorkerIndex).ensureRunning();
        assertThat(cluster.runEdit(player, edit).payload().toStringUtf8()).isEqualTo("1");

        var query = startQuery();
        cluster.runMillis(100);
        delay.reversal().run();
        cluster.waitUntil(query::isDone);

        assertThat(query.join().getPayload().toStringUtf8()).isEqualTo("1");
    }

    @Test
    void sessionOutlastsVersionWithoutSessionRules() {
        activateVersion(1, "1");
        player.getSdk().close();
        cluster.runMillis(500);
        activateVersion(2, "0");

        cluster.logIn(1);

        assertThat(readSessionEvents()).isEqualTo("ioi");
    }

    @Test
    void idleClientReceivesDeployedContent() {
        cluster.runMillis(1000);

        activateVersion(1, "1");

        assertThat(player.getView().getContent().hasMovementCheck()).isTrue();
    }

    @Test
    void acceptsFirstMoveAfterMovementCheckIsDeployed() {
        WildhearthClient walker =
                cluster.logIn(PlayerTransport.FIRST_ORDINARY_PLAYER_ID).getSdk();
        Position start = walker.getPosition().orElseThrow();
        Position target = start.toBuilder().setY(start.getY() + 31).build();
        walker.moveTo(start.toBuilder().setY(start.getY() + 30).build());
        cluster.runMillis(1000);
        activateVersion(1, "1");

        walker.moveTo(target);
        cluster.runMillis(2000);

        assertThat(walker.getPosition()).contains(target);
    }

    private CompletableFuture<QueryReply> startQuery() {
        return player.getSdk().queryAsync(RULE_ID, ByteString.copyFrom(PluginAssembly.encodePayload(0)));
    }

    /** A client keeps no path from before the check, so it could not replay one from an older saved position. */
    @Test
    void savesPositionOfStandingPlayerAfterMovementCheckIsDeployed() {
        long walkerId = PlayerTransport.FIRST_ORDINARY_PLAYER_ID;
        WildhearthClient walker = cluster.logIn(walkerId).getSdk();
        Position start = walker.getPosition().orElseThrow();
        Position target = start.toBuilder().setY(start.getY() + 20).build();
        walker.moveTo(target);
        cluster.runMillis(2000);
        activateVersion(1, "1");
        cluster.runMillis(3000);

        cluster.servers.getNodes(Role.GATEWAY).forEach(gateway -> gateway.crashProcess());
        walker.close();
        cluster.servers.getNodes(Role.GATEWAY).forEach(gateway -> gateway.ensureRunning());

        assertThat(cluster.logIn(walkerId).getSdk().getPosition()).contains(target);
    }

    private String readSessionEvents() {
        return new String(
                new UndoOperator(cluster.servers)
                        .readResource(ResourceId.ofPlayer(1))
                        .getCustomValue(SessionRuleTest.KEY),
                StandardCharsets.UTF_8);
    }

    private void activateVersion(int rolloutNumber, String version) {
        placement.sendRequest(new PlacementProtocol.ActivatePlugins(rolloutNumber, version, ""));
        cluster.runMillis(300);
    }

    private RuleRegistry createRules(NodeId workerId, String version) {
        byte[] reply = version.getBytes(StandardCharsets.UTF_8);
        return new RuleRegistry(List.<GamePlugin>of(registry -> {
            registry.addAction(
                    RULE_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> transaction.setReply(reply)));
            if (version.equals("0")) {
                registry.addLoginRule(1100, transaction -> SessionRuleTest.appendEvent(transaction, "i"));
                registry.addLogoutRule(1101, transaction -> SessionRuleTest.appendEvent(transaction, "o"));
            }
            registry.addQuery(RULE_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
                lastRuleWorkerId = workerId;
                transaction.setReply(reply);
            }));
            registry.addAction(
                    PLACE_ID,
                    PluginAssembly.createRule(
                            (_, _) -> {},
                            (_, transaction) -> transaction.setBlock(new BlockPosition(40, 220, 40), BLOCK_TYPE)));
            if (version.equals("1")) {
                registry.enableMovementCheck();
            } else {
                registry.addBlockRule(1002, Set.of(BLOCK_TYPE), (position, transaction) -> {
                    updateCount++;
                    transaction.scheduleBlockUpdate(position, 10);
                });
            }
        }));
    }
}
