package dev.wildhearth.bench.model;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.layout.RegionInstance;
import dev.wildhearth.bench.layout.Seeds;
import dev.wildhearth.bench.layout.SkewSampler;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** All players of a scenario. Every shard computes the same, so each knows where the others' players are. */
public final class Population {
    private final Scenario scenario;
    private final WorldLayout layout;
    private final Seeds seeds;
    private final SkewSampler skewSampler;
    private final List<Player> players = new ArrayList<>();
    private final Map<String, List<Player>> playersByGroup = new HashMap<>();
    private final Int2ObjectOpenHashMap<Trajectory> trajectories = new Int2ObjectOpenHashMap<>();

    public Population(Scenario scenario, WorldLayout layout) {
        this.scenario = scenario;
        this.layout = layout;
        seeds = new Seeds(scenario.seed());
        skewSampler = new SkewSampler(seeds);
        for (Group group : scenario.groups().values()) {
            int groupIndex = playersByGroup.size();
            RandomGenerator random = seeds.createRandom("placement", groupIndex);
            List<RegionInstance> instances =
                    layout.getInstances(group.placement().region());
            int firstIndex = players.size();
            while (players.size() < firstIndex + group.playerCount()) {
                double loginSeconds = group.login()
                        .phase()
                        .map(phase -> scenario.getPhase(phase).startSeconds()
                                + random.nextDouble() * group.login().windowSeconds())
                        .orElse(-1.0);
                int instanceIndex = skewSampler.drawIndex(
                        "instances/" + group.placement().region(),
                        group.placement().instanceSkew(),
                        instances.size(),
                        loginSeconds,
                        random);
                ClientKind kind = drawKind(group, players.size());
                players.add(new Player(
                        players.size(),
                        group,
                        groupIndex,
                        kind,
                        kind.toSampleGroup(groupIndex, scenario),
                        instances.get(instanceIndex),
                        loginSeconds));
            }
            playersByGroup.put(group.name(), List.copyOf(players.subList(firstIndex, players.size())));
        }
    }

    public Scenario getScenario() {
        return scenario;
    }

    public WorldLayout getLayout() {
        return layout;
    }

    public Seeds getSeeds() {
        return seeds;
    }

    public SkewSampler getSkewSampler() {
        return skewSampler;
    }

    public List<Player> getPlayers() {
        return players;
    }

    public List<Player> getPlayers(String groupName) {
        return requireNonNull(playersByGroup.get(groupName), groupName);
    }

    public Optional<Player> findPlayer(long playerId) {
        return playerId >= 1 && playerId <= players.size()
                ? Optional.of(players.get((int) playerId - 1))
                : Optional.empty();
    }

    /** Returns how many of the shards have players who are not abusive. */
    public static int countSharedShards(Scenario scenario, int shardCount) {
        return scenario.hasAbuse() ? Math.max(1, shardCount - 1) : shardCount;
    }

    /**
     * Deals the players in turn, so that every shard has the same share of each group. Abusive players get the last shard
     * to themselves, so that their traffic delays no other bot. If most players log in during a phase, they get their own
     * share of the shards, so that their TLS handshakes do not delay the edits of those who are online.
     */
    public List<Player> listShardPlayers(int shardIndex, int shardCount) {
        int sharedCount = countSharedShards(scenario, shardCount);
        List<Player> sharedPlayers = players.stream()
                .filter(player -> player.kind() != ClientKind.ABUSIVE)
                .toList();
        long lateCount = sharedPlayers.stream()
                .filter(player -> player.loginSeconds() >= 0)
                .count();
        int lateShardCount =
                2 * lateCount > sharedPlayers.size() ? (int) (sharedCount * lateCount / sharedPlayers.size()) : 0;
        int earlyShardCount = sharedCount - lateShardCount;
        ToIntFunction<Player> selectShard = player -> {
            if (player.kind() == ClientKind.ABUSIVE) {
                return shardCount - 1;
            }
            return player.loginSeconds() >= 0 && lateShardCount > 0
                    ? earlyShardCount + player.index() % lateShardCount
                    : player.index() % earlyShardCount;
        };
        return players.stream()
                .filter(player -> selectShard.applyAsInt(player) == shardIndex)
                .toList();
    }

    /** Returns the player's trajectory, advanced to {@code timeSeconds}. */
    public Trajectory locatePlayer(Player player, double timeSeconds) {
        Trajectory trajectory = trajectories.computeIfAbsent(player.index(), _ -> new Trajectory(this, player));
        trajectory.advanceTo(timeSeconds);
        return trajectory;
    }

    private ClientKind drawKind(Group group, int playerIndex) {
        if (group.abuse().isPresent()) {
            return ClientKind.ABUSIVE;
        }
        return seeds.createRandom("slow_reader", playerIndex).nextDouble()
                        < group.client().slowReader().fraction()
                ? ClientKind.SLOW_READER
                : ClientKind.NORMAL;
    }
}
