package dev.wildhearth.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One value of a scenario file, with its path. It tracks the children that were read, to reject all others. */
final class Field {
    private final String path;
    private final JsonNode node;
    private final Size size;
    private final Map<String, Field> children = new LinkedHashMap<>();

    Field(String path, JsonNode node, Size size) {
        this.path = path;
        this.size = size;
        JsonNode selectedNode = node;
        while (selectedNode.size() == 2 && selectedNode.has("full") && selectedNode.has("one_machine")) {
            selectedNode = selectedNode.get(Names.formatName(size));
        }
        this.node = selectedNode;
    }

    boolean isPresent() {
        return !node.isMissingNode() && !node.isNull();
    }

    /** Returns whether the file names this field, if only with the value {@code null}. */
    boolean isDeclared() {
        return !node.isMissingNode();
    }

    boolean isMapping() {
        return node.isObject();
    }

    boolean isText() {
        return node.isTextual();
    }

    Field getChild(String name) {
        require(!isPresent() || node.isObject(), "must be a mapping");
        return children.computeIfAbsent(
                name, _ -> new Field(path.isEmpty() ? name : path + "." + name, node.path(name), size));
    }

    <T> Optional<T> readOptional(Function<Field, T> reader) {
        return isPresent() ? Optional.of(reader.apply(this)) : Optional.empty();
    }

    /** Reads a list, which is empty if the field is absent. */
    <T> List<T> readList(Function<Field, T> reader) {
        require(!isPresent() || node.isArray(), "must be a list");
        return IntStream.range(0, node.size())
                .mapToObj(index -> children.computeIfAbsent(
                        "[" + index + "]", key -> new Field(path + key, node.get(index), size)))
                .map(reader)
                .toList();
    }

    /** Reads a mapping with arbitrary keys, in file order. It is empty if the field is absent. */
    <T> Map<String, T> readMap(BiFunction<String, Field, T> reader) {
        require(!isPresent() || node.isObject(), "must be a mapping");
        var values = new LinkedHashMap<String, T>();
        node.fieldNames().forEachRemaining(name -> values.put(name, reader.apply(name, getChild(name))));
        return values;
    }

    String readText() {
        require(node.isTextual(), "must be a string");
        return node.asText();
    }

    String readName(Collection<String> validNames) {
        require(node.isValueNode() && validNames.contains(node.asText()), "must be one of " + validNames);
        return node.asText();
    }

    <E extends Enum<E>> E readEnum(Class<E> type) {
        String name =
                readName(EnumSet.allOf(type).stream().map(Names::formatName).toList());
        return Names.findConstant(type, name).orElseThrow();
    }

    <E extends Enum<E>> E readEnum(E defaultValue) {
        return isPresent() ? readEnum(defaultValue.getDeclaringClass()) : defaultValue;
    }

    boolean readBoolean(boolean defaultValue) {
        require(!isPresent() || node.isBoolean(), "must be true or false");
        return isPresent() ? node.asBoolean() : defaultValue;
    }

    long readLong(long defaultValue) {
        require(!isPresent() || (node.isIntegralNumber() && node.canConvertToLong()), "must be a 64-bit integer");
        return isPresent() ? node.asLong() : defaultValue;
    }

    int readInt(int min) {
        require(
                node.canConvertToExactIntegral() && node.canConvertToInt() && node.asInt() >= min,
                "must be an integer of at least " + min);
        return node.asInt();
    }

    int readInt(int min, int defaultValue) {
        return isPresent() ? readInt(min) : defaultValue;
    }

    double readNumber() {
        require(node.isNumber() && Double.isFinite(node.asDouble()), "must be a number");
        return node.asDouble();
    }

    double readPositive() {
        require(readNumber() > 0, "must be positive");
        return readNumber();
    }

    double readNonNegative() {
        require(readNumber() >= 0, "must not be negative");
        return readNumber();
    }

    double readNonNegative(double defaultValue) {
        return isPresent() ? readNonNegative() : defaultValue;
    }

    /** Reads a number from 0 to 1, which is 0 if the field is absent. */
    double readFraction() {
        require(readNonNegative(0) <= 1, "must be from 0 to 1");
        return readNonNegative(0);
    }

    void require(boolean condition, String requirement) {
        if (!condition) {
            throw new ConfigurationException("%s %s: value=%s"
                    .formatted(path.isEmpty() ? "the file" : path, requirement, isDeclared() ? node : "(missing)"));
        }
    }

    void rejectUnknownFields() {
        node.fieldNames().forEachRemaining(name -> {
            if (!children.containsKey(name)) {
                String requirement = "is an unknown field; known fields are " + children.keySet();
                getChild(name).require(false, requirement);
            }
        });
        children.values().forEach(Field::rejectUnknownFields);
    }
}
