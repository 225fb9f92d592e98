package dev.wildhearth.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Encodes a record whose trailing components have {@link Since}. If they all have their default values, the encoding is
 * that of the other components, byte for byte. Otherwise it is a marker, the number of added components up to the last
 * that has another value, and the components. The encoding therefore needs no version from its context.
 *
 * <p>A record starts at the same offset as its first component, which may be an extended record too. The marker's code
 * is the number of records that are nested at that offset, which tells whose marker it is.
 *
 * @param extendedCodecs element N encodes the released components and N + 1 added ones
 * @param countHandle returns the number of added components that a value needs
 */
record ExtendedRecordCodec(
        Codec<Object> baseCodec, List<Codec<Object>> extendedCodecs, MethodHandle countHandle, int markerCode)
        implements Codec<Object> {
    static ExtendedRecordCodec create(Class<?> type, int baseCount) {
        RecordComponent[] components = type.getRecordComponents();
        List<Codec<Object>> extendedCodecs = IntStream.range(baseCount, components.length)
                .<Codec<Object>>mapToObj(index -> new GatedCodec<>(
                        RecordCodec.create(type, index + 1),
                        Codecs.getRequiredVersion(components[index]),
                        type.getSimpleName() + "." + components[index].getName()))
                .toList();
        try {
            return new ExtendedRecordCodec(
                    RecordCodec.create(type, baseCount),
                    extendedCodecs,
                    composeCounter(type, baseCount),
                    computeMarkerCode(type, type));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record is not accessible: type=" + type, e);
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        int addedCount = countAddedComponents(value);
        if (addedCount == 0) {
            baseCodec.write(writer, value);
        } else {
            writer.writeMarker(markerCode);
            writer.writeInt(addedCount - 1);
            extendedCodecs.get(addedCount - 1).write(writer, value);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        return reader.skipMarker(markerCode)
                ? extendedCodecs.get(reader.readIndex(extendedCodecs.size())).read(reader)
                : baseCodec.read(reader);
    }

    /** Returns the value of an added {@code component} that an encoding omits. */
    static Object getDefaultValue(RecordComponent component) {
        Class<?> type = component.getType();
        if (type.isEnum()) {
            return type.getEnumConstants()[0];
        }
        return switch (type.getTypeName()) {
            case "int" -> 0;
            case "long" -> 0L;
            case "boolean" -> false;
            case "byte[]" -> new byte[0];
            case "long[]" -> new long[0];
            case "java.lang.String" -> "";
            case "java.util.List" -> List.of();
            case "java.util.Optional" -> Optional.empty();
            default ->
                throw new IllegalArgumentException(
                        "an added component has no default value; use an Optional: type=%s component=%s"
                                .formatted(component.getDeclaringRecord().getName(), component.getName()));
        };
    }

    private int countAddedComponents(Object value) {
        try {
            return (int) countHandle.invoke(value);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("accessor failed: type=" + value.getClass(), e);
        }
    }

    private static MethodHandle composeCounter(Class<?> type, int baseCount) throws ReflectiveOperationException {
        var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        MethodHandle deepEquals =
                lookup.findStatic(Objects.class, "deepEquals", methodType(boolean.class, Object.class, Object.class));
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle counter = createConstantHandle(0);
        for (int index = baseCount; index < components.length; index++) {
            MethodHandle hasDefaultValue = MethodHandles.filterReturnValue(
                    lookup.unreflect(components[index].getAccessor()).asType(methodType(Object.class, Object.class)),
                    deepEquals.bindTo(getDefaultValue(components[index])));
            counter =
                    MethodHandles.guardWithTest(hasDefaultValue, counter, createConstantHandle(index - baseCount + 1));
        }
        return counter;
    }

    private static MethodHandle createConstantHandle(int count) {
        return MethodHandles.dropArguments(MethodHandles.constant(int.class, count), 0, Object.class);
    }

    private static int computeMarkerCode(Class<?> extendedType, Class<?> type) {
        RecordComponent first = Arrays.stream(type.getRecordComponents())
                .findFirst()
                .filter(component -> Codecs.getRequiredVersion(component) == VersionGate.BASE_VERSION
                        && !component.getType().isAnnotationPresent(EncodedBy.class))
                .orElseThrow(() -> new IllegalArgumentException(
                        "a record that starts with an empty or hand-written encoding cannot gain components;"
                                + " add a @Tag variant: type=" + extendedType.getName()));
        return first.getType().isRecord() ? 1 + computeMarkerCode(extendedType, first.getType()) : 0;
    }
}
