package dev.wildhearth.simulator;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated cluster whose players run arbitrary transactions, with pumps and falling sand, for tests of undo. */
public final class ScriptedWorld implements AutoCloseable {
    public static final long ADMIN_ID = 1;
    public static final long OWNER_ID = PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + 1;
    public static final long THIEF_ID = OWNER_ID + 1;
    public static final long HOLDER_ID = OWNER_ID + 2;
    public static final long CUSTOMER_ID = OWNER_ID + 3;
    public static final List<Long> PLAYER_IDS = List.of(OWNER_ID, THIEF_ID, HOLDER_ID, CUSTOMER_ID);

    public static final int GOLD = NaturalBlocks.GOLD_ORE;
    public static final int STONE = NaturalBlocks.STONE;

    /** Has a stack limit of 16. */
    public static final int STEEL = 70_000;

    private static final int ACTION_ID = 5000;
    private static final int PUMP_RULE_ID = 5001;
    private static final int SAND_RULE_ID = 5002;

    public final TestCluster cluster;
    public final UndoOperator operator;
    private final ComparisonOperator logOperator;
    private final Map<Long, PlayerClient> clients = new HashMap<>();
    private Consumer<ActionTransaction> body = _ -> {};
    private long startPosition;

    public ScriptedWorld() {
        this(SimulationSettings.DEFAULTS);
    }

    public ScriptedWorld(SimulationSettings settings) {
        this(settings, _ -> {});
    }

    public ScriptedWorld(SimulationSettings settings, GamePlugin plugin) {
        cluster = PluginAssembly.startCluster(settings, registry -> {
            registerRules(registry);
            plugin.registerRules(registry);
        });
        operator = new UndoOperator(cluster.servers);
        logOperator = new ComparisonOperator(cluster.servers);
        PLAYER_IDS.forEach(playerId -> clients.put(playerId, cluster.logIn(playerId)));
    }

    /** Returns a position in the air. */
    public static BlockPosition createPosition(int x) {
        return new BlockPosition(x, 240, 4);
    }

    /** Returns a machine that moves one gold in each tick. */
    public static Machine createPump(BlockPosition source, BlockPosition target) {
        return new Machine(
                PUMP_RULE_ID,
                "pump",
                new Machine.Schedule(1, 0),
                PluginAssembly.encodePayload((source.x() << 16) | target.x()));
    }

    public static ItemStack createStack(int type, int count) {
        return count == 0 ? ItemStack.EMPTY : ItemStack.of(type, count);
    }

    public static void createItems(Transaction transaction, Inventory container, int type, int count) {
        transaction.declareCreated(createStack(type, count));
        container.addItems(createStack(type, count));
    }

    public static void destroyItems(Transaction transaction, Inventory container, int type, int count) {
        container.removeItems(createStack(type, count));
        transaction.declareDestroyed(createStack(type, count));
    }

    public PlayerClient getClient(long playerId) {
        return clients.computeIfAbsent(playerId, cluster::logIn);
    }

    public boolean tryEdit(long playerId, Consumer<ActionTransaction> newBody) {
        body = newBody;
        return cluster.runEdit(
                        clients.computeIfAbsent(playerId, cluster::logIn), PluginAssembly.createAction(ACTION_ID, 0))
                .isSaved();
    }

    public EditResult runOnWorker(int workerIndex, PlayerClient client, Consumer<ActionTransaction> newBody) {
        body = newBody;
        return cluster.runEdit(client, cluster.routeToWorker(workerIndex, PluginAssembly.createAction(ACTION_ID, 0)));
    }

    public void saveEdit(long playerId, Consumer<ActionTransaction> newBody) {
        body = newBody;
        saveAction(playerId, PluginAssembly.createAction(ACTION_ID, 0));
    }

    public void saveAction(long playerId, Action action) {
        cluster.saveEdit(clients.computeIfAbsent(playerId, cluster::logIn), action);
    }

    public <T> T runQuery(Function<Transaction, T> query) {
        var results = new ArrayList<T>();
        saveEdit(ADMIN_ID, transaction -> results.add(query.apply(transaction)));
        return results.getLast();
    }

    /** Returns the position of a new shared container with four slots. */
    public BlockPosition createChest(int x, int itemType, int itemCount) {
        BlockPosition position = createPosition(x);
        saveEdit(ADMIN_ID, transaction -> {
            transaction.setBlock(position, STONE);
            createItems(
                    transaction,
                    transaction.createContainer(position, new ContainerSpec(4, 64, ContainerSpec.NO_OWNER)),
                    itemType,
                    itemCount);
        });
        return position;
    }

    public void grantItems(long playerId, int type, int count) {
        saveEdit(ADMIN_ID, transaction -> createItems(transaction, transaction.getInventory(playerId), type, count));
    }

    public void consumeItems(long playerId, int type, int count) {
        saveEdit(ADMIN_ID, transaction -> destroyItems(transaction, transaction.getInventory(playerId), type, count));
    }

    public void withdrawItems(long playerId, BlockPosition chest, int type, int count) {
        saveEdit(
                playerId,
                transaction -> transaction
                        .getContainer(chest)
                        .moveItems(ItemStack.of(type, count), transaction.getActorInventory()));
    }

    public void depositItems(long playerId, BlockPosition chest, int type, int count) {
        saveEdit(
                playerId,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(ItemStack.of(type, count), transaction.getContainer(chest)));
    }

    /** The recipient is the edit's author, as in a trade. */
    public void giveGold(long senderId, long recipientId, int count) {
        saveEdit(
                recipientId,
                transaction -> transaction
                        .getInventory(senderId)
                        .moveItems(ItemStack.of(GOLD, count), transaction.getActorInventory()));
    }

    public long countItems(long playerId, int type) {
        return runQuery(transaction -> transaction.getInventory(playerId).countItems(ItemStack.of(type, 1)));
    }

    public long countItems(BlockPosition chest, int type) {
        return runQuery(transaction -> transaction.getContainer(chest).countItems(ItemStack.of(type, 1)));
    }

    public List<Integer> readBlocks(List<BlockPosition> positions) {
        return runQuery(
                transaction -> positions.stream().map(transaction::getBlock).toList());
    }

    public long fetchLogPosition() {
        return cluster.fetchLogStatus(logOperator).position();
    }

    /** Excludes the edits so far from the selections. */
    public void startSelection() {
        startPosition = fetchLogPosition();
    }

    public UndoSelection selectPlayer(long playerId) {
        return UndoSelection.ofPlayers(List.of(playerId)).withAfterPosition(startPosition);
    }

    public UndoSelection selectChunk(BlockPosition position) {
        return UndoSelection.ofArea(new ChunkRectangle(
                        position.getChunkId().getChunkX(), position.getChunkId().getChunkZ(), 1, 1))
                .withAfterPosition(startPosition);
    }

    public UndoReport revertThief() {
        return operator.revertEdits(selectPlayer(THIEF_ID));
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void registerRules(GameRegistry registry) {
        registry.addItem(ItemDefinition.of(STEEL, "steel").withStackLimit(16));
        registry.addAction(
                ACTION_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> body.accept(transaction)));
        registry.addMachine(
                PUMP_RULE_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (payload, transaction) -> transaction
                                .getContainer(createPosition(payload >> 16))
                                .moveItems(
                                        ItemStack.of(GOLD, 1),
                                        transaction.getContainer(createPosition(payload & 0xFFFF)))));
        registry.addBlockRule(SAND_RULE_ID, Set.of(NaturalBlocks.SAND), (position, transaction) -> {
            var below = new BlockPosition(position.x(), position.y() - 1, position.z());
            if (transaction.getBlock(below) == NaturalBlocks.AIR) {
                transaction.setBlock(position, NaturalBlocks.AIR);
                transaction.setBlock(below, NaturalBlocks.SAND);
            }
        });
    }
}
