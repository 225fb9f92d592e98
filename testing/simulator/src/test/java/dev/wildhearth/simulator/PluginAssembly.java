package dev.wildhearth.simulator;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** Gives every worker one plug-in besides the built-in rules. */
public class PluginAssembly extends ServerAssembly {
    private final GamePlugin plugin;

    public PluginAssembly(NodeContext context, WorldSettings world, GamePlugin plugin) {
        super(context, world);
        this.plugin = plugin;
    }

    public static TestCluster startCluster(SimulationSettings settings, GamePlugin plugin) {
        return new TestCluster(settings, (context, world) -> new PluginAssembly(context, world, plugin));
    }

    /** Creates a rule without {@link Rule#authorize}, whose payload is one integer. */
    public static <T extends Transaction> Rule<Integer, T> createRule(
            BiConsumer<Integer, ResourceDeclaration> declaration, BiConsumer<Integer, T> body) {
        return new Rule<>() {
            @Override
            public Integer decodePayload(byte[] payload) {
                return ByteBuffer.wrap(payload).getInt();
            }

            @Override
            public void declareResources(Integer payload, ResourceDeclaration resources) {
                declaration.accept(payload, resources);
            }

            @Override
            public void apply(Integer payload, T transaction) {
                body.accept(payload, transaction);
            }
        };
    }

    public static byte[] encodePayload(int payload) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(payload).array();
    }

    public static Action createAction(int actionId, int payload) {
        return new Action(actionId, ByteString.copyFrom(encodePayload(payload)), null);
    }

    @Override
    public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
        return super.createWorker(settings, lock, new RuleRegistry(List.of(new WildhearthPlugin(), plugin)));
    }
}
