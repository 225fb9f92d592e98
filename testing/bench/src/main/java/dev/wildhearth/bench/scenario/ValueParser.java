package dev.wildhearth.bench.scenario;

import dev.wildhearth.cluster.store.ChunkSizes;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** Parses the value types that several sections share. */
final class ValueParser {
    private ValueParser() {}

    static Quantity parseQuantity(Field field, double defaultValue) {
        return field.isPresent() ? parseQuantity(field) : new Quantity.Constant(defaultValue);
    }

    static Quantity parseQuantity(Field field) {
        if (!field.isMapping()) {
            return new Quantity.Constant(field.readNonNegative());
        }
        return switch (field.getChild("distribution").readName(List.of("uniform", "weighted", "lognormal"))) {
            case "uniform" -> {
                var uniform = new Quantity.Uniform(
                        field.getChild("min").readNonNegative(),
                        field.getChild("max").readNonNegative());
                field.require(uniform.min() <= uniform.max(), "must have min <= max");
                yield uniform;
            }
            case "weighted" -> {
                List<Double> values = field.getChild("values").readList(Field::readNonNegative);
                Weights weights = parseWeights(field.getChild("weights"));
                field.require(values.size() == weights.getCount(), "must have one weight for each value");
                yield new Quantity.Weighted(values, weights);
            }
            default ->
                new Quantity.Lognormal(
                        field.getChild("mean").readPositive(),
                        field.getChild("sigma").readNonNegative(),
                        field.getChild("max").readNonNegative(Double.POSITIVE_INFINITY));
        };
    }

    /** Parses a quantity of bytes. A lognormal one is capped at the largest size that a chunk can have. */
    static ChunkSizes parseChunkSizes(Field field) {
        Quantity quantity = parseQuantity(field);
        double requiredBytes = quantity instanceof Quantity.Lognormal ? quantity.getMean() : quantity.getUpperBound();
        field.require(requiredBytes <= ChunkSizes.MAX_BYTES, "must be at most " + ChunkSizes.MAX_BYTES);
        return switch (quantity) {
            case Quantity.Constant(double value) -> ChunkSizes.ofConstant((int) value);
            case Quantity.Uniform(double min, double max) -> new ChunkSizes.Uniform((int) min, (int) max);
            case Quantity.Weighted(List<Double> values, Weights weights) ->
                new ChunkSizes.Weighted(IntStream.range(0, values.size())
                        .filter(index -> weights.getProbability(index) > 0)
                        .mapToObj(index -> new ChunkSizes.Choice(
                                values.get(index).intValue(), (int) Math.ceil(weights.getProbability(index) * 1e9)))
                        .toList());
            case Quantity.Lognormal(double mean, double sigma, double max) ->
                new ChunkSizes.Lognormal(
                        Math.round(mean), Math.round(sigma * 1e6), (int) Math.min(max, ChunkSizes.MAX_BYTES));
        };
    }

    static Weights parseWeights(Field field) {
        double[] weights = field.readList(Field::readNonNegative).stream()
                .mapToDouble(Double::doubleValue)
                .toArray();
        field.require(Arrays.stream(weights).sum() > 0, "must contain a positive weight");
        return new Weights(weights);
    }

    static Skew parseSkew(Field field) {
        if (!field.isPresent()
                || field.getChild("distribution")
                        .readName(List.of("zipf", "uniform"))
                        .equals("uniform")) {
            return Skew.UNIFORM;
        }
        return new Skew(
                field.getChild("exponent").readNonNegative(1),
                field.getChild("reshuffle_period_s").readNonNegative(0));
    }

    static Scenario.Point parsePoint(Field field) {
        List<Double> coordinates = field.readList(Field::readFraction);
        field.require(coordinates.size() == 2, "must be [x, z]");
        return new Scenario.Point(coordinates.getFirst(), coordinates.getLast());
    }

    static List<String> parseNames(Field field, Collection<String> validNames) {
        return field.readList(element -> element.readName(validNames));
    }
}
