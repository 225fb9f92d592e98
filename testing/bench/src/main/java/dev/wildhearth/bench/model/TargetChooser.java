package dev.wildhearth.bench.model;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.ContainerSite;
import dev.wildhearth.bench.layout.Rectangle;
import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Applies the {@code source} and {@code target} of an action. A result is empty if nothing satisfies the selector. */
public final class TargetChooser {
    private static final double PLAYER_INDEX_LIFETIME_SECONDS = 5;
    private static final int MAX_CHUNK_ATTEMPTS = 64;

    /** A partner counts as online this long after its scheduled login. */
    private static final double LOGIN_ALLOWANCE_SECONDS = 1;

    /** The player who chooses, at one time. */
    public record Chooser(Player player, double timeSeconds, RandomGenerator random) {}

    private final Population population;
    private final CandidatePool<ContainerSite> allContainers;
    private final CandidatePool<ContainerSite> machineContainers;
    private final CandidatePool<Player> allPlayers;
    private final Map<String, CandidatePool<ContainerSite>> containersByRegion = new HashMap<>();
    private final IdentityHashMap<RegionInstance, CandidatePool<ContainerSite>> containersByInstance =
            new IdentityHashMap<>();
    private final Map<String, CandidatePool<Player>> playersByGroup = new HashMap<>();

    public TargetChooser(Population population) {
        this.population = population;
        WorldLayout layout = population.getLayout();
        List<ContainerSite> regionContainers = layout.listRegionContainers();
        machineContainers = createContainerPool(layout.getMachineContainers());
        allContainers = regionContainers.isEmpty() ? machineContainers : createContainerPool(regionContainers);
        allPlayers = createPlayerPool(population.getPlayers());
    }

    /** Chooses a container at an allowed distance from {@code origin}. */
    public Optional<ContainerSite> chooseContainer(
            Chooser chooser, Action.Selector selector, ChunkPoint origin, Predicate<ContainerSite> filter) {
        return selectContainerPool(chooser, selector)
                .chooseCandidate(
                        new CandidatePool.Query(selector, origin, chooser.timeSeconds(), chooser.random()), filter);
    }

    /** Chooses another online player. Without a group or region, it prefers one in the chooser's instance. */
    public Optional<Player> choosePartner(Chooser chooser, Action.Selector selector, Predicate<Player> filter) {
        double timeSeconds = chooser.timeSeconds();
        Trajectory trajectory = population.locatePlayer(chooser.player(), timeSeconds);
        CandidatePool<Player> pool = selector.group()
                .map(group ->
                        playersByGroup.computeIfAbsent(group, _ -> createPlayerPool(population.getPlayers(group))))
                .orElse(allPlayers);
        var query = new CandidatePool.Query(selector, trajectory.getChunk(), timeSeconds, chooser.random());
        Function<Player, RegionInstance> getInstance =
                partner -> population.locatePlayer(partner, timeSeconds).getInstance();
        Predicate<Player> isEligible = filter.and(
                        partner -> partner.index() != chooser.player().index()
                                && partner.loginSeconds() + LOGIN_ALLOWANCE_SECONDS <= timeSeconds)
                .and(partner -> selector.region()
                        .map(region -> region.equals(getInstance.apply(partner).regionName()))
                        .orElse(true));
        boolean isInitialInstance = selector.selection() == Action.Selection.INITIAL_REGION_INSTANCE;
        if (isInitialInstance
                || (selector.selection() == Action.Selection.RANDOM
                        && selector.group().isEmpty()
                        && selector.region().isEmpty())) {
            Rectangle bounds =
                    (isInitialInstance ? chooser.player().initialInstance() : trajectory.getInstance()).bounds();
            int reachChunks = trajectory.getChunk().computeDistance(bounds.getCenter())
                    + Math.max(bounds.width(), bounds.depth());
            var localQuery = new CandidatePool.Query(
                    selector.limitDistance(reachChunks), query.origin(), timeSeconds, chooser.random());
            return pool.chooseCandidate(
                            localQuery,
                            isEligible.and(partner ->
                                    getInstance.apply(partner).bounds().equals(bounds)))
                    .or(() -> pool.chooseCandidate(query, isEligible));
        }
        return pool.chooseCandidate(query, isEligible);
    }

    /** Chooses the chunk of a block edit or explosion, which is the player's own by default. */
    public Optional<ChunkPoint> chooseChunk(Chooser chooser, Action.Selector selector) {
        ChunkPoint origin =
                population.locatePlayer(chooser.player(), chooser.timeSeconds()).getChunk();
        if (selector.equals(Action.Selector.DEFAULT)) {
            return Optional.of(origin);
        }
        if (selector.selection() == Action.Selection.NEAREST_MACHINE_CONTAINER) {
            return chooseContainer(chooser, selector, origin, _ -> true).map(ContainerSite::getChunk);
        }
        for (int attempt = 0; attempt < MAX_CHUNK_ATTEMPTS; attempt++) {
            ChunkPoint chunk = drawChunk(chooser, selector, origin);
            if (selector.allowsDistance(chunk.computeDistance(origin))) {
                return Optional.of(chunk);
            }
        }
        return Optional.empty();
    }

    private ChunkPoint drawChunk(Chooser chooser, Action.Selector selector, ChunkPoint origin) {
        RegionInstance instance = selectInstance(chooser, selector);
        double radiusChunks = selector.selection() == Action.Selection.NEAREST
                ? selector.minDistanceChunks()
                : selector.maxDistanceChunks();
        Rectangle bounds = instance.bounds()
                .cropAround(origin, (int) Math.min(Math.ceil(radiusChunks), ResourceId.MAX_SIDE_CHUNKS));
        return bounds.getChunk(population
                .getSkewSampler()
                .drawIndex(
                        "chunks/" + instance.regionName(),
                        selector.skew(),
                        bounds.getChunkCount(),
                        chooser.timeSeconds(),
                        chooser.random()));
    }

    /** A player whose instance has no containers, or none far enough, uses those of the whole world. */
    private CandidatePool<ContainerSite> selectContainerPool(Chooser chooser, Action.Selector selector) {
        if (selector.selection() == Action.Selection.NEAREST_MACHINE_CONTAINER) {
            return machineContainers;
        }
        if (selector.region().isPresent() && selector.selection() != Action.Selection.INITIAL_REGION_INSTANCE) {
            return containersByRegion.computeIfAbsent(
                    selector.region().get(),
                    region -> createContainerPool(population.getLayout().listContainers(region)));
        }
        RegionInstance instance = selectInstance(chooser, selector);
        boolean isTooSmall = selector.selection() != Action.Selection.INITIAL_REGION_INSTANCE
                && selector.group().isEmpty()
                && selector.minDistanceChunks()
                        >= Math.max(instance.bounds().width(), instance.bounds().depth());
        return instance.containers().isEmpty() || isTooSmall
                ? allContainers
                : containersByInstance.computeIfAbsent(instance, _ -> createContainerPool(instance.containers()));
    }

    private RegionInstance selectInstance(Chooser chooser, Action.Selector selector) {
        if (selector.selection() == Action.Selection.INITIAL_REGION_INSTANCE) {
            return chooser.player().initialInstance();
        }
        if (selector.region().isPresent()) {
            List<RegionInstance> instances =
                    population.getLayout().getInstances(selector.region().get());
            return instances.get(chooser.random().nextInt(instances.size()));
        }
        Player resident = selector.group()
                .map(population::getPlayers)
                .filter(players -> !players.isEmpty())
                .map(players -> players.get(chooser.random().nextInt(players.size())))
                .orElse(chooser.player());
        return population.locatePlayer(resident, chooser.timeSeconds()).getInstance();
    }

    private CandidatePool<ContainerSite> createContainerPool(List<ContainerSite> containers) {
        return new CandidatePool<>(
                "containers",
                containers,
                (container, _) -> container.getChunk(),
                population.getSkewSampler(),
                Double.POSITIVE_INFINITY);
    }

    private CandidatePool<Player> createPlayerPool(List<Player> players) {
        return new CandidatePool<>(
                "players",
                players,
                (player, timeSeconds) ->
                        population.locatePlayer(player, timeSeconds).getChunk(),
                population.getSkewSampler(),
                PLAYER_INDEX_LIFETIME_SECONDS);
    }
}
