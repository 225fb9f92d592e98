package dev.wildhearth.bench.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One kind of edit that a group makes. {@code name} is that of the type, or what a plug-in's driver receives. */
public record Action(
        Type type,
        String name,
        double weight,
        Quantity itemCount,
        Selector source,
        Selector target,
        Quantity chunkCount,
        Quantity blocksPerChunk,
        double reciprocalProbability,
        Quantity acceptDelaySeconds) {
    /** The name under which machine steps are reported. */
    public static final String MACHINE_STEP = "machine_step";

    /** The name under which the stages of trade offers are reported. */
    public static final String TRADE_OFFER = "trade_offer";

    /** Returns the names under which edits are reported, apart from those of a plug-in's rules. */
    static List<String> listBuiltInNames() {
        return Stream.concat(Stream.of(Type.values()).map(Type::getName), Stream.of(MACHINE_STEP))
                .toList();
    }

    /** Draws one of {@code actions} in proportion to their weights. */
    public static Optional<Action> drawAction(List<Action> actions, RandomGenerator random) {
        var weights = new double[actions.size()];
        Arrays.setAll(weights, index -> actions.get(index).weight());
        return actions.isEmpty() ? Optional.empty() : Optional.of(actions.get(new Weights(weights).drawIndex(random)));
    }

    public enum Type {
        BLOCK_EDIT,
        EXPLOSION,
        CONTAINER_TRANSFER,
        CONTAINER_EXCHANGE,
        CONTAINER_WITHDRAW,
        TRADE,
        PLUGIN,
        AREA_CHAT,
        PRIVATE_CHAT;

        private final String scenarioName = Names.formatName(this);

        public String getName() {
            return scenarioName;
        }
    }

    public enum Selection {
        RANDOM,
        NEAREST,
        NEAREST_MACHINE_CONTAINER,
        INITIAL_REGION_INSTANCE
    }

    /** Chooses a container, a chunk or a trade partner. A distance is the larger of the two coordinate differences. */
    public record Selector(
            Optional<String> region,
            Optional<String> group,
            Skew skew,
            double minDistanceChunks,
            double maxDistanceChunks,
            Selection selection) {
        public static final Selector DEFAULT = new Selector(
                Optional.empty(), Optional.empty(), Skew.UNIFORM, 0, Double.POSITIVE_INFINITY, Selection.RANDOM);

        public Selector limitDistance(double distanceChunks) {
            return new Selector(
                    region, group, skew, minDistanceChunks, Math.min(maxDistanceChunks, distanceChunks), selection);
        }

        public boolean allowsDistance(int distanceChunks) {
            return distanceChunks >= minDistanceChunks && distanceChunks <= maxDistanceChunks;
        }
    }
}
