package dev.wildhearth.engine;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PathSearch;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Preconditions.ExpectedBlock;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.TerrainPlugin;
import dev.wildhearth.world.TerrainPlugins;
import dev.wildhearth.world.TransientMessage;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** An in-memory world for testing rules. It uses the production engine and terrain, and needs no cluster. */
public final class TestWorld {
    private final TerrainGenerator generator;
    private final SortedMap<ResourceId, Resource> resources = new TreeMap<>();
    private final Engine engine;
    private final TestPlayerPositions players = new TestPlayerPositions();
    private final Map<ResourceId, EntitySchedule> entitySchedules = new HashMap<>();
    private final Environment environment = new Environment() {
        private long lastUniqueItemId;

        @Override
        public Resource findResource(ResourceId resourceId) {
            return resources.computeIfAbsent(resourceId, TestWorld.this::createResource);
        }

        @Override
        public void discardResource(ResourceId resourceId) {
            throw new AssertionError("an error interrupted a mutation: resourceId=" + resourceId);
        }

        @Override
        public long allocateUniqueItemId() {
            return ++lastUniqueItemId;
        }

        @Override
        public PlayerPositions getPlayerPositions() {
            return players;
        }

        @Override
        public long getWallClockMillis() {
            return tick * Machine.Schedule.TICK_DURATION.toMillis();
        }
    };
    private final List<TransientMessage> messages = new ArrayList<>();
    private byte[] lastReply = PlayerRecord.NO_REPLY;
    private long lastSequenceNumber;
    private long tick;

    public TestWorld(GamePlugin... plugins) {
        this(Quotas.DEFAULTS, plugins);
    }

    public TestWorld(TerrainPlugin terrain, GamePlugin... plugins) {
        this(
                WorldSettings.DEFAULTS.withGeneratorVersion(TerrainPlugins.registerPlugin(terrain)),
                Quotas.DEFAULTS,
                plugins);
    }

    public TestWorld(Quotas quotas, GamePlugin... plugins) {
        this(WorldSettings.DEFAULTS, quotas, plugins);
    }

    private TestWorld(WorldSettings settings, Quotas quotas, GamePlugin... plugins) {
        generator = new TerrainGenerator(settings);
        engine = new Engine(new RuleRegistry(List.of(plugins)), settings, quotas);
    }

    /** Gives the player a record, as a login does. */
    public void createPlayer(long playerId) {
        resources
                .computeIfAbsent(ResourceId.ofPlayer(playerId), this::createResource)
                .advanceVersion(List.of());
    }

    /** Runs the spawn rule, if any, for {@code actor} at the default spawn position. A rejection fails the test. */
    public BlockPosition spawnPlayer(Actor actor) {
        SessionEdit spawn = runSessionEdit(actor, SessionEdit::addSpawnRule);
        createPlayer(actor.playerId());
        return spawn.findSpawnPosition().orElse(actor.position());
    }

    /** Runs the login rules, and makes the player online. A rejection fails the test. */
    public void logIn(Actor actor) {
        runSessionEdit(actor, SessionEdit::addLoginRules);
        markSession(actor.playerId(), true);
        setPlayerPosition(actor.playerId(), actor.position());
    }

    /** Makes the player offline, and runs the logout rules. A rejection fails the test. */
    public void logOut(Actor actor) {
        removePlayerPosition(actor.playerId());
        runSessionEdit(actor, SessionEdit::addLogoutRules);
        markSession(actor.playerId(), false);
    }

    /** Erases a player as {@code player erase} does, with the logout rules if the player has logged in. Returns the outcome. */
    public Outcome erasePlayer(long playerId) {
        var erasure = new ErasureEdit(engine, playerId, false);
        ExecutionResult result = runEdit(erasure::getEdit, erasure::completeChanges);
        while (result instanceof ExecutionResult.Rejected && erasure.trySkipLogoutRule()) {
            result = runEdit(erasure::getEdit, erasure::completeChanges);
        }
        if (result instanceof ExecutionResult.Applied) {
            removePlayerPosition(playerId);
        }
        return toOutcome(result);
    }

    private void markSession(long playerId, boolean hasSession) {
        resources
                .computeIfAbsent(ResourceId.ofPlayer(playerId), this::createResource)
                .apply(new Mutation.SetCustomData(PlayerRecord.SESSION_KEY, new byte[hasSession ? 1 : 0]));
    }

    private SessionEdit runSessionEdit(Actor actor, Consumer<SessionEdit> ruleSelector) {
        var edit = new SessionEdit(engine, actor, getTeleportNumber(actor.playerId()));
        ruleSelector.accept(edit);
        if (!edit.isEmpty()) {
            requireSaved(toOutcome(edit.runRules(ruleEdit -> executeWhenReady(() -> ruleEdit))));
            edit.listResults().forEach(result -> advanceVersions(result.applyChanges()));
            messages.addAll(edit.collectOutput().messages());
        }
        return edit;
    }

    /** The test states where its actor is, so an earlier teleport counts as completed. */
    private long getTeleportNumber(long playerId) {
        Teleport teleport = resources.get(ResourceId.ofPlayer(playerId)) instanceof PlayerRecord player
                ? player.findPendingTeleport()
                : null;
        return teleport == null ? 0 : teleport.number();
    }

    /** Makes a player online at {@code position}, for entities and rules. Running an action does so too. */
    public void setPlayerPosition(long playerId, BlockPosition position) {
        createPlayer(playerId);
        players.setPosition(playerId, position);
    }

    /** Makes a player offline. */
    public void removePlayerPosition(long playerId) {
        players.removePlayer(playerId);
    }

    /** Returns the entities of the whole world, by ascending id. */
    public List<EntityState> listEntities() {
        return resources.values().stream()
                .flatMap(resource -> resource instanceof Chunk chunk
                        ? chunk.getEntities().asMap().values().stream()
                        : Stream.empty())
                .sorted(Comparator.comparingLong(EntityState::id))
                .toList();
    }

    /** Returns what {@code body} reads of an entity, wherever it is. The test fails if the entity does not exist. */
    public <T> T queryEntity(long entityId, Function<Entity, T> body) {
        return query(transaction -> body.apply(
                transaction.getEntity(entityId, getEntityPosition(entityId).toBlockPosition())));
    }

    /** The test fails if the entity does not exist. */
    public EntityPosition getEntityPosition(long entityId) {
        for (Resource resource : resources.values()) {
            if (resource instanceof Chunk chunk) {
                EntityState entity = chunk.getEntities().get(chunk.getEntities().findKey(entityId));
                if (entity != null) {
                    return entity.computePosition(chunk.getId(), tick);
                }
            }
        }
        throw new AssertionError("no entity: entityId=" + entityId);
    }

    /** Returns where a rule has last teleported the player. */
    public Optional<BlockPosition> findTeleportDestination(long playerId) {
        return Optional.ofNullable((PlayerRecord) resources.get(ResourceId.ofPlayer(playerId)))
                .map(PlayerRecord::findPendingTeleport)
                .map(Teleport::destination);
    }

    /** Returns where a gateway ends a move that is within the speed limit. */
    public BlockPosition checkMove(BlockPosition start, BlockPosition target) {
        GameContent content = engine.getContent();
        return content.hasMovementCheck()
                ? PathSearch.findReachablePosition(
                        engine.getWorld(), start, target, position -> content.isSolid(getBlock(position)))
                : target;
    }

    /** Runs a player's edit. */
    public Outcome runAction(Actor actor, int actionId, byte[] payload) {
        return runAction(actor, actionId, payload, List.of());
    }

    /** Runs a player's edit, which is rejected unless the world has {@code expectedBlocks}. */
    public Outcome runAction(Actor actor, int actionId, byte[] payload, List<ExpectedBlock> expectedBlocks) {
        createPlayer(actor.playerId());
        players.setPosition(actor.playerId(), actor.position());
        long sequenceNumber = ++lastSequenceNumber;
        lastReply = PlayerRecord.NO_REPLY;
        return executeEdit(() -> engine.prepareAction(actor, sequenceNumber, actionId, payload, expectedBlocks, false));
    }

    /** Returns the reply of the last action or query, which is empty if it set none or was rejected. */
    public byte[] getLastReply() {
        return lastReply.clone();
    }

    /** Returns the answer to a player's query, or throws its {@link RejectionException}. */
    public byte[] runQuery(Actor actor, int queryId, byte[] payload) {
        lastReply = PlayerRecord.NO_REPLY;
        Outcome outcome = executeEdit(() -> engine.prepareQuery(actor, queryId, payload, false));
        if (!outcome.equals(Outcome.SAVED)) {
            throw new RejectionException(outcome.reason());
        }
        return getLastReply();
    }

    /** Returns the messages of the edits that were saved since the previous call. */
    public List<TransientMessage> takeMessages() {
        List<TransientMessage> result = List.copyOf(messages);
        messages.clear();
        return result;
    }

    /** Runs {@code body} as a transaction, to arrange a test. No interceptor runs. A rejection fails the test. */
    public void update(Consumer<Transaction> body) {
        var origin = new BlockPosition(0, 0, 0);
        var edit = new PreparedEdit(
                new ResourceSet(WorldSettings.DEFAULTS, origin.getChunkId()),
                QuotaLedger.NO_PAYER,
                workingSet -> body.accept(new MachineContext(workingSet, origin, tick)));
        requireSaved(executeEdit(() -> edit));
    }

    private static void requireSaved(Outcome outcome) {
        if (!outcome.equals(Outcome.SAVED)) {
            throw new AssertionError("transaction was rejected: reason=" + outcome.reason());
        }
    }

    /** Returns what {@code body} reads in a transaction. */
    public <T> T query(Function<Transaction, T> body) {
        var results = new ArrayList<T>();
        update(transaction -> results.add(body.apply(transaction)));
        return results.getFirst();
    }

    /** Creates {@code items} in a player's inventory. */
    public void giveItems(long playerId, ItemStack items) {
        update(transaction -> {
            transaction.declareCreated(items);
            transaction.getInventory(playerId).addItems(items);
        });
    }

    /** Counts the interchangeable items of {@code itemType} in a player's inventory. */
    public long countPlayerItems(long playerId, int itemType) {
        return query(transaction -> transaction.getInventory(playerId).countItems(ItemStack.of(itemType, 1)));
    }

    /** Counts the interchangeable items of {@code itemType} in a container. */
    public long countContainerItems(BlockPosition position, int itemType) {
        return query(transaction -> transaction.getContainer(position).countItems(ItemStack.of(itemType, 1)));
    }

    /** Advances time, runs each step, block update and crossing that becomes due, and returns their outcomes. */
    public List<Outcome> advanceTicks(int tickCount) {
        var outcomes = new ArrayList<Outcome>();
        for (int count = 0; count < tickCount; count++) {
            tick++;
            for (Resource resource : List.copyOf(resources.values())) {
                if (resource instanceof Chunk chunk) {
                    runDueMachines(chunk, outcomes);
                    runDueUpdates(chunk, outcomes);
                    runDueEntityEdits(chunk, outcomes);
                }
            }
        }
        return outcomes;
    }

    /** Returns whether any block update is scheduled. Without one, no block rule runs until the world changes. */
    public boolean hasPendingBlockUpdates() {
        return resources.values().stream()
                .anyMatch(resource -> resource instanceof Chunk chunk
                        && !chunk.getBlockUpdates().isEmpty());
    }

    public int getBlock(BlockPosition position) {
        return query(transaction -> transaction.getBlock(position));
    }

    /** Returns a value of a block's data, which is empty if {@code key} is absent. */
    public byte[] getBlockData(BlockPosition position, String key) {
        return query(transaction -> transaction.getBlockData(position).getValue(key));
    }

    private void runDueUpdates(Chunk chunk, List<Outcome> outcomes) {
        for (Mutation.SetBlockUpdate due :
                chunk.getBlockUpdates().listDueUpdates(tick, BlockUpdate.MAX_COUNT_PER_CHUNK_TICK)) {
            BlockUpdate update = engine.prepareBlockUpdate(chunk, due.blockIndex());
            ExecutionResult result = engine.executeEdit(update.prepareRun(false), environment);
            if (result instanceof ExecutionResult.Deferred) {
                continue;
            }
            if (result instanceof ExecutionResult.Rejected rejected) {
                runEdit(() ->
                        update.prepareRejection(rejected.isFault(), new ResourceSet(engine.getWorld(), chunk.getId())));
            }
            outcomes.add(toOutcome(result));
        }
    }

    private void runDueEntityEdits(Chunk chunk, List<Outcome> outcomes) {
        EntitySchedule schedule = entitySchedules.computeIfAbsent(chunk.getId(), _ -> new EntitySchedule());
        for (EntityEdit edit :
                schedule.planEdits(engine, chunk, tick, _ -> true, players).dueEdits()) {
            ExecutionResult result = runEdit(() -> edit.prepareRun(engine));
            if (result instanceof ExecutionResult.Rejected && edit instanceof EntityEdit.Crossing crossing) {
                runEdit(() -> crossing.prepareStop(engine));
            }
            outcomes.add(toOutcome(result));
        }
    }

    private void runDueMachines(Chunk chunk, List<Outcome> outcomes) {
        for (int blockIndex : chunk.getMachines().keySet().toIntArray()) {
            Machine machine = chunk.getMachine(blockIndex);
            if (machine != null && machine.schedule().getNextTick(tick - 1) == tick) {
                var position = BlockPosition.ofBlockIndex(chunk.getId(), blockIndex);
                outcomes.add(executeEdit(() -> engine.prepareMachineStep(position, machine, tick, false)));
            }
        }
    }

    private Outcome executeEdit(Supplier<PreparedEdit> preparation) {
        return toOutcome(runEdit(preparation));
    }

    private ExecutionResult runEdit(Supplier<PreparedEdit> preparation) {
        return runEdit(preparation, _ -> {});
    }

    private ExecutionResult runEdit(Supplier<PreparedEdit> preparation, Consumer<List<ResourceChange>> beforeCommit) {
        ExecutionResult result = executeWhenReady(preparation);
        if (result instanceof ExecutionResult.Applied applied) {
            beforeCommit.accept(applied.changes());
            messages.addAll(applied.output().messages());
            if (applied.output().reply().length > 0) {
                lastReply = applied.output().reply();
            }
            advanceVersions(applied.changes());
        }
        return result;
    }

    private ExecutionResult executeWhenReady(Supplier<PreparedEdit> preparation) {
        ExecutionResult result = engine.executeEdit(preparation.get(), environment);
        while (result instanceof ExecutionResult.Deferred) {
            LockSupport.parkNanos(Machine.Schedule.TICK_DURATION.toNanos());
            result = engine.executeEdit(preparation.get(), environment);
        }
        return result;
    }

    private static void advanceVersions(List<ResourceChange> changes) {
        changes.forEach(change -> change.resource().advanceVersion(change.mutations()));
    }

    private static Outcome toOutcome(ExecutionResult result) {
        return result instanceof ExecutionResult.Rejected(String reason, boolean _)
                ? new Outcome(Outcome.Status.REJECTED, reason)
                : Outcome.SAVED;
    }

    private Resource createResource(ResourceId resourceId) {
        Resource resource = Resource.createInitial(resourceId);
        if (resource instanceof Chunk chunk) {
            chunk.setTerrain(generator.generateTerrain(resourceId));
        }
        return resource;
    }
}
