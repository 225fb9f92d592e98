package dev.wildhearth.runtime.config;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Binds parsed YAML to records, field by field over a record of defaults, and back. Field names are in snake_case.
 *
 * <p>Component types: {@code int}, {@code long}, {@code double}, {@code boolean}, {@code String}, {@code Duration},
 * enums, records, {@code List}, and {@code Map} with string keys. A {@code _bytes} field may have a unit. A
 * record with a constructor that takes one string may be written as that string. A list without a default is empty.
 */
final class SettingsBinder {
    private final Path file;

    SettingsBinder(Path file) {
        this.file = file;
    }

    /** Returns {@code defaults} with the fields of the mapping {@code value} replaced. */
    @SuppressWarnings("unchecked")
    <T extends Record> T bindSettings(String field, @Nullable Object value, T defaults) {
        return value == null ? defaults : (T) bindRecord(field, value, defaults.getClass(), defaults);
    }

    ConfigurationException createError(String field, @Nullable String problem) {
        return new ConfigurationException("%s: field %s: %s".formatted(file, field, problem));
    }

    <T> T requireType(String field, @Nullable Object value, Class<T> type, String description) {
        if (!type.isInstance(value)) {
            boolean isNumberAsText = Number.class.isAssignableFrom(type)
                    && value instanceof String text
                    && text.matches("[-+]?[0-9][0-9_.]*");
            throw createError(
                    field,
                    "expected %s%s: value=%s"
                            .formatted(description, isNumberAsText ? " without a leading zero or quotes" : "", value));
        }
        return requireNonNull(type.cast(value));
    }

    /** Converts {@code value} to maps, lists and scalars. */
    static Object toYamlValue(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case Duration duration -> Durations.formatDuration(duration);
            case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
            case List<?> elements ->
                elements.stream().map(SettingsBinder::toYamlValue).collect(Collectors.toCollection(ArrayList::new));
            case Map<?, ?> entries -> {
                var fields = new LinkedHashMap<String, Object>();
                entries.forEach((key, element) -> fields.put(key.toString(), toYamlValue(element)));
                yield fields;
            }
            case Record settings -> {
                var fields = new LinkedHashMap<String, Object>();
                for (RecordComponent component : settings.getClass().getRecordComponents()) {
                    fields.put(getFieldName(component), toYamlValue(readComponent(settings, component)));
                }
                yield fields;
            }
            default -> value;
        };
    }

    private Object bindValue(String field, @Nullable Object value, Type type, @Nullable Object defaults) {
        if (type instanceof ParameterizedType generic) {
            Type elementType = List.of(generic.getActualTypeArguments()).getLast();
            return generic.getRawType().equals(List.class)
                    ? bindList(field, value, elementType)
                    : bindMap(field, value, elementType);
        }
        Class<?> rawType = (Class<?>) type;
        return rawType.isRecord() ? bindRecord(field, value, rawType, defaults) : bindScalar(field, value, rawType);
    }

    private List<Object> bindList(String field, @Nullable Object value, Type elementType) {
        var elements = new ArrayList<>();
        for (Object element : requireType(field, value, List.class, "a list")) {
            elements.add(bindValue(field + "[" + elements.size() + "]", element, elementType, null));
        }
        return List.copyOf(elements);
    }

    private Map<String, Object> bindMap(String field, @Nullable Object value, Type elementType) {
        var entries = new LinkedHashMap<String, Object>();
        Map<?, ?> mapping = requireType(field, value, Map.class, "a mapping");
        mapping.forEach((key, element) ->
                entries.put(String.valueOf(key), bindValue(field + "." + key, element, elementType, null)));
        return Collections.unmodifiableMap(entries);
    }

    private Object bindScalar(String field, @Nullable Object value, Class<?> type) {
        if ((type == int.class || type == long.class) && field.contains("_bytes") && value instanceof String text) {
            long byteCount = parseText(field, text, ByteSizes::parseBytes);
            return byteCount <= Integer.MAX_VALUE
                    ? bindScalar(field, (int) byteCount, type)
                    : bindScalar(field, byteCount, type);
        }
        if (type == int.class) {
            return requireType(field, value, Integer.class, "a 32-bit integer");
        }
        if (type == long.class) {
            return value instanceof Integer number
                    ? Long.valueOf(number)
                    : requireType(field, value, Long.class, "a 64-bit integer");
        }
        if (type == double.class) {
            return requireType(field, value, Number.class, "a number").doubleValue();
        }
        if (type == boolean.class) {
            return requireType(field, value, Boolean.class, "true or false");
        }
        if (type == String.class && (value instanceof Integer || value instanceof Long)) {
            return value.toString();
        }
        if (type == Duration.class) {
            return parseText(field, String.valueOf(value), Durations::parseDuration);
        }
        if (type.isEnum()) {
            List<?> constants = List.of(type.getEnumConstants());
            return constants.stream()
                    .filter(constant -> toYamlValue(constant).equals(value))
                    .findFirst()
                    .orElseThrow(() -> createError(
                            field, "expected one of %s: value=%s".formatted(toYamlValue(constants), value)));
        }
        return requireType(field, value, type, "a " + type.getSimpleName().toLowerCase(Locale.ROOT));
    }

    private <T> T parseText(String field, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw createError(field, e.getMessage());
        }
    }

    private Object bindRecord(String field, @Nullable Object value, Class<?> type, @Nullable Object defaults) {
        if (value instanceof String
                && Arrays.stream(type.getConstructors())
                        .anyMatch(constructor ->
                                Arrays.equals(constructor.getParameterTypes(), new Class<?>[] {String.class}))) {
            return createRecord(field, type, new Class<?>[] {String.class}, value);
        }
        Map<?, ?> fields = requireType(field, value, Map.class, "a mapping");
        String prefix = field.isEmpty() ? "" : field + ".";
        List<RecordComponent> components = List.of(type.getRecordComponents());
        List<String> knownFields =
                components.stream().map(SettingsBinder::getFieldName).toList();
        RemovedFields annotation = type.getAnnotation(RemovedFields.class);
        List<String> removedFields = annotation == null ? List.of() : List.of(annotation.value());
        fields.forEach((name, fieldValue) -> {
            if (!knownFields.contains(String.valueOf(name)) && !removedFields.contains(String.valueOf(name))) {
                throw createError(
                        prefix + name, "unknown field: value=%s known_fields=%s".formatted(fieldValue, knownFields));
            }
        });
        var arguments = new ArrayList<>();
        for (RecordComponent component : components) {
            String name = getFieldName(component);
            Object defaultValue = defaults != null
                    ? readComponent(defaults, component)
                    : component.getType() == List.class ? List.of() : null;
            arguments.add(
                    defaultValue != null && !fields.containsKey(name)
                            ? defaultValue
                            : bindValue(prefix + name, fields.get(name), component.getGenericType(), defaultValue));
        }
        return createRecord(
                field,
                type,
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new),
                arguments.toArray());
    }

    private Object createRecord(String field, Class<?> type, Class<?>[] parameterTypes, Object... arguments) {
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(parameterTypes);
            constructor.setAccessible(true);
            return constructor.newInstance(arguments);
        } catch (InvocationTargetException e) {
            throw createError(field, e.getTargetException().getMessage());
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record is not accessible: type=" + type, e);
        }
    }

    private static Object readComponent(Object settings, RecordComponent component) {
        try {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return accessor.invoke(settings);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record is not accessible: component=" + component, e);
        }
    }

    private static String getFieldName(RecordComponent component) {
        return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }
}
