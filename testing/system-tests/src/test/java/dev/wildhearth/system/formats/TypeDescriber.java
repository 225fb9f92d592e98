package dev.wildhearth.system.formats;

import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes types as a cluster of {@code clusterVersion} encodes them, and so omits later additions. */
final class TypeDescriber {
    private final int clusterVersion;
    private final Set<String> lines;
    private final Set<Class<?>> visitedTypes = new HashSet<>();

    /** Adds a line to {@code lines} for each record, enum and sealed interface. */
    TypeDescriber(int clusterVersion, Set<String> lines) {
        this.clusterVersion = clusterVersion;
        this.lines = lines;
    }

    /** Omits the package, so that a class can move. */
    static String formatName(Class<?> type) {
        return type.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
    }

    static Class<?> getRawType(Type type) {
        return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    }

    /** Returns whether the cluster version has any value of {@code type}. */
    boolean isEncodable(Type type) {
        return (!(type instanceof ParameterizedType generic)
                        || Arrays.stream(generic.getActualTypeArguments()).allMatch(this::isEncodable))
                && Codecs.getTypeVersion(getRawType(type)) <= clusterVersion;
    }

    /** Returns the name of {@code type}, after adding the lines of all types that it contains. */
    String describeType(Type type) {
        return switch (type) {
            case ParameterizedType generic ->
                Arrays.stream(generic.getActualTypeArguments())
                        .map(this::describeType)
                        .collect(Collectors.joining(", ", describeType(generic.getRawType()) + "<", ">"));
            case Class<?> rawType -> {
                if (visitedTypes.add(rawType)) {
                    addLine(rawType);
                }
                yield formatName(rawType);
            }
            default -> type.getTypeName();
        };
    }

    List<RecordComponent> listComponents(Class<?> type) {
        return Arrays.stream(type.getRecordComponents())
                .filter(component -> Codecs.getRequiredVersion(component) <= clusterVersion)
                .toList();
    }

    List<Object> listConstants(Class<?> type) {
        Set<String> laterNames = Arrays.stream(type.getDeclaredFields())
                .filter(field -> Codecs.getRequiredVersion(field) > clusterVersion)
                .map(Field::getName)
                .collect(Collectors.toSet());
        return Arrays.<Object>stream(type.getEnumConstants())
                .filter(constant -> !laterNames.contains(((Enum<?>) constant).name()))
                .toList();
    }

    /** Returns the records of a sealed interface, in the order of their tags. */
    List<Class<?>> listVariants(Class<?> type) {
        return streamImplementations(type)
                .filter(this::isEncodable)
                .sorted(Comparator.comparingInt(TypeDescriber::getTag).thenComparing(Class::getSimpleName))
                .toList();
    }

    private void addLine(Class<?> type) {
        String name = formatName(type);
        if (type.isEnum()) {
            lines.add("enum %s %s"
                    .formatted(
                            name,
                            listConstants(type).stream()
                                    .map(constant -> ((Enum<?>) constant).name())
                                    .toList()));
        } else if (type.isRecord()) {
            lines.add(listComponents(type).stream()
                    .map(component -> describeType(component.getGenericType()) + " " + component.getName())
                    .collect(Collectors.joining(", ", "record " + name + "(", ")")));
        } else if (type.isSealed()) {
            listVariants(type)
                    .forEach(variant ->
                            lines.add("variant %s %d %s".formatted(name, getTag(variant), describeType(variant))));
        }
    }

    private static Stream<Class<?>> streamImplementations(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(TypeDescriber::streamImplementations)
                : Stream.of(type);
    }

    /** Returns -1 for a variant with a hand-written codec. */
    private static int getTag(Class<?> variant) {
        return variant.isAnnotationPresent(Tag.class)
                ? variant.getAnnotation(Tag.class).value()
                : -1;
    }
}
