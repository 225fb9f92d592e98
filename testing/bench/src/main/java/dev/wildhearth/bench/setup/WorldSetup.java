package dev.wildhearth.bench.setup;

import com.google.protobuf.ByteString;
import dev.wildhearth.bench.bot.DriverFactory;
import dev.wildhearth.bench.bot.Positions;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.layout.ContainerSite;
import dev.wildhearth.bench.layout.MachineSite;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Ground;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Plugin;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stocks inventories and installs containers and machines, through the player protocol with administrators' tokens. */
public record WorldSetup(Population population, PlayerSessions sessions, RunLog log) {
    private static final List<String> PERMISSIONS =
            List.of(Actor.ADMIN_PERMISSION, Actor.TELEPORT_PERMISSION, Actor.REMOTE_PERMISSION);
    private static final int SESSIONS_PER_WORKER = 16;
    private static final int MAX_SESSION_COUNT = 512;
    private static final int MAX_PIPELINED_EDITS = 1024;

    /** Of all sessions. They collect at the slowest store, where more would expire. */
    private static final int MAX_OUTSTANDING_EDITS = 12_288;

    /** Set-up players have ids from here up, far above those of the bots. */
    private static final long FIRST_PLAYER_ID = 1_000_000_000;

    /** The rejection of an installation that an earlier run on the same cluster has already made. */
    private static final String ALREADY_INSTALLED_REASON = "position has a container or machine";

    /** {@code ClaimChunk} of the land claims example. */
    private static final int CLAIM_CHUNK_ACTION_ID = 1200;

    /** Claims each chunk with a player's container or a conveyor. The claims admit the bots, by a permission of theirs. */
    public void claimChunks() {
        WorldLayout layout = population.getLayout();
        List<BlockPosition> chunks = Stream.concat(
                        layout.listRegionContainers().stream().map(ContainerSite::position),
                        layout.getMachines().stream()
                                .filter(machine -> !machine.containers().isEmpty())
                                .map(MachineSite::position))
                .map(position -> BlockPosition.ofBlockIndex(position.getChunkId(), 0))
                .distinct()
                .toList();
        log.printProgress("Claiming %d chunks".formatted(chunks.size()));
        installSites(chunks, Function.identity(), position -> {
            ByteBuffer coordinates = ByteBuffer.allocate(3 * Integer.BYTES)
                    .putInt(position.x())
                    .putInt(position.y())
                    .putInt(position.z());
            ByteString payload =
                    ByteString.copyFrom(coordinates.array()).concat(ByteString.copyFromUtf8(Actor.REMOTE_PERMISSION));
            return new Action(CLAIM_CHUNK_ACTION_ID, payload, Positions.toMessage(position));
        });
    }

    public void stockWorld() {
        WorldLayout layout = population.getLayout();
        var actions = new SetupActions(population.getScenario(), layout);
        log.printProgress(
                "Stocking %d inventories".formatted(population.getPlayers().size()));
        installSites(
                population.getPlayers(),
                this::locateInitially,
                player -> actions.createGrant(player, layout.computeInventory(player.index())));
        population.getPlayers().stream()
                .filter(player -> player.kind() == ClientKind.ABUSIVE)
                .forEach(this::savePosition);
        installContainersAndMachines(layout, actions);
    }

    /** Runs the set-up steps of the scenario's {@code plugin} section, one after the other. */
    public void runPluginSteps(DriverFactory drivers, Ground ground) {
        for (Plugin.SetupStep step : population.getScenario().plugin().setupSteps()) {
            log.printProgress("Submitting %d edits of %s".formatted(step.count(), step.name()));
            processAreas(drawPositions(step, ground), Function.identity(), (session, positions) -> {
                BotDriver driver = drivers.createDriver();
                for (BlockPosition position : positions) {
                    session.moveTo(position);
                    session.saveEdit(driver.createSetupAction(step.name(), Positions.toMessage(position)));
                }
            });
        }
    }

    private List<BlockPosition> drawPositions(Plugin.SetupStep step, Ground ground) {
        List<Player> players = population.getPlayers(step.group());
        RandomGenerator random = population
                .getSeeds()
                .createRandom("plugin_setup/" + step.group(), step.name().hashCode());
        return IntStream.range(0, players.isEmpty() ? 0 : step.count())
                .mapToObj(index -> {
                    Player player = players.get(index % players.size());
                    BlockPosition column = player.initialInstance()
                            .bounds()
                            .drawChunk(random)
                            .getBlock(random.nextInt(BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE));
                    return ground.adjustHeight(
                            player.group(),
                            new BlockPosition(
                                    column.x(), locateInitially(player).y(), column.z()));
                })
                .toList();
    }

    /** A player who may not teleport logs in where it last logged out. Any saved edit shows that it has arrived. */
    private void savePosition(Player player) {
        try (PlayerSession session = sessions.openSession(player.getId(), PERMISSIONS, locateInitially(player))) {
            session.saveEdits(
                    List.of(Actions.grantItems(List.of(Actions.createItems(Stock.ABUSE_ITEM_TYPE, 1)), 0, 0)),
                    _ -> false);
        }
    }

    /** Installs machines last, and conveyors after producers, because they start to run at once. */
    private void installContainersAndMachines(WorldLayout layout, SetupActions actions) {
        List<ContainerSite> containers = Stream.concat(
                        layout.listRegionContainers().stream(), layout.getMachineContainers().stream())
                .toList();
        log.printProgress("Installing %d containers".formatted(containers.size()));
        installSites(containers, ContainerSite::position, actions::createContainerInstallation);
        log.printProgress(
                "Installing %d machines".formatted(layout.getMachines().size()));
        Map<Boolean, List<MachineSite>> machinesByIsProducer = layout.getMachines().stream()
                .collect(Collectors.partitioningBy(
                        machine -> machine.containers().isEmpty()));
        for (boolean isProducer : List.of(true, false)) {
            installSites(
                    machinesByIsProducer.getOrDefault(isProducer, List.of()),
                    MachineSite::position,
                    SetupActions::createMachineInstallation);
        }
    }

    private synchronized BlockPosition locateInitially(Player player) {
        return population.locatePlayer(player, -1).getPosition();
    }

    private <T> void installSites(
            List<T> sites, Function<T, BlockPosition> getPosition, Function<T, Action> createAction) {
        var editPermits = new Semaphore(MAX_OUTSTANDING_EDITS, true);
        processAreas(sites, getPosition, (session, area) -> {
            session.moveTo(getPosition.apply(area.getFirst()));
            area.stream()
                    .map(createAction)
                    .gather(Gatherers.windowFixed(MAX_PIPELINED_EDITS))
                    .forEach(batch -> saveBatch(session, batch, editPermits));
        });
    }

    /** Each set-up player finishes one area before it starts the next, so its record stays on one worker meanwhile. */
    private <T> void processAreas(
            List<T> sites, Function<T, BlockPosition> getPosition, BiConsumer<PlayerSession, List<T>> areaConsumer) {
        Map<AreaId, List<T>> sitesByArea = sites.stream()
                .collect(Collectors.groupingBy(
                        site -> AreaId.ofChunk(getPosition.apply(site).getChunkId())));
        processConcurrently(sitesByArea.values(), (sessionIndex, areas) -> {
            try (PlayerSession session = sessions.openSession(
                    FIRST_PLAYER_ID + sessionIndex, PERMISSIONS, getPosition.apply(sites.get(sessionIndex)))) {
                for (List<T> area = areas.poll(); area != null; area = areas.poll()) {
                    areaConsumer.accept(session, area);
                }
            }
        });
    }

    private static void saveBatch(PlayerSession session, List<Action> batch, Semaphore editPermits) {
        editPermits.acquireUninterruptibly(batch.size());
        try {
            session.saveEdits(batch, result -> result.reason().startsWith(ALREADY_INSTALLED_REASON));
        } finally {
            editPermits.release(batch.size());
        }
    }

    /** Runs several consumers of one queue of {@code tasks}, and passes each its index. A failure stops them all. */
    private <T> void processConcurrently(Collection<T> tasks, BiConsumer<Integer, Queue<T>> consumer) {
        var queue = new ConcurrentLinkedQueue<>(tasks);
        int consumerCount = Math.min(
                Math.min(tasks.size(), MAX_SESSION_COUNT),
                SESSIONS_PER_WORKER * population.getScenario().deployment().workerCount());
        Parallel.runForEach(IntStream.range(0, consumerCount).boxed().toList(), index -> {
            try {
                consumer.accept(index, queue);
            } finally {
                queue.clear();
            }
        });
    }
}
