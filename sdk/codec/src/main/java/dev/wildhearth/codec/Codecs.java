package dev.wildhearth.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Derives a {@link Codec} from a type's declaration.
 *
 * <p>Supported: {@code int}, {@code long}, {@code boolean}, {@code String}, {@code byte[]}, {@code long[]}, enums (by
 * ordinal), {@code List}, {@code Optional}, records (components in order, without field tags) and sealed interfaces of
 * records that have a {@link Tag}. Types must not be recursive, which bounds the nesting of any input. A released format
 * changes only by additions that are marked with {@link Since}.
 */
public final class Codecs {
    private static final Map<Class<?>, Codec<?>> SCALAR_CODECS = Map.of(
            Integer.class, Codec.of(ByteWriter::writeInt, ByteReader::readInt),
            Long.class, Codec.of(ByteWriter::writeLong, ByteReader::readLong),
            String.class, Codec.of(ByteWriter::writeString, ByteReader::readString),
            byte[].class, Codec.of(ByteWriter::writeBytes, ByteReader::readBytes),
            long[].class, Codec.of(Codecs::writeLongs, Codecs::readLongs));

    private static final ClassValue<Codec<?>> CODECS = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            Codec<?> codec = createCodec(type);
            int requiredVersion = getTypeVersion(type);
            return requiredVersion == VersionGate.BASE_VERSION
                    ? codec
                    : new GatedCodec<>(codec, requiredVersion, type.getSimpleName());
        }
    };

    private Codecs() {}

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> derive(Class<T> type) {
        return (Codec<T>) CODECS.get(type);
    }

    /** Returns the cluster version from which a component or an enum constant may be encoded. */
    public static int getRequiredVersion(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? VersionGate.BASE_VERSION : since.value();
    }

    /** Returns the cluster version from which {@code type} may be encoded, which its interfaces may raise. */
    public static int getTypeVersion(Class<?> type) {
        return Arrays.stream(type.getInterfaces())
                .mapToInt(Codecs::getTypeVersion)
                .reduce(getRequiredVersion(type), Math::max);
    }

    /** Returns how many of the components or constants of {@code type}, which have {@code versions}, are no additions. */
    static int countBaseElements(Class<?> type, List<Integer> versions) {
        if (!versions.equals(versions.stream().sorted().toList())) {
            throw new IllegalArgumentException(
                    "additions must be last, in the order of their versions: type=%s versions=%s"
                            .formatted(type.getName(), versions));
        }
        return Collections.frequency(versions, VersionGate.BASE_VERSION);
    }

    private static Codec<?> createCodec(Class<?> type) {
        if (type.isAnnotationPresent(EncodedBy.class)) {
            return createCustomCodec(type.getAnnotation(EncodedBy.class).value());
        }
        if (type.isEnum()) {
            return EnumCodec.create(type);
        }
        if (type.isRecord()) {
            List<Integer> versions = Arrays.stream(type.getRecordComponents())
                    .map(Codecs::getRequiredVersion)
                    .toList();
            int baseCount = countBaseElements(type, versions);
            return baseCount == versions.size()
                    ? RecordCodec.create(type, baseCount)
                    : ExtendedRecordCodec.create(type, baseCount);
        }
        if (type.isSealed()) {
            return UnionCodec.create(type);
        }
        return requireNonNull(SCALAR_CODECS.get(type), () -> "no codec for type=" + type);
    }

    private static Codec<?> createCustomCodec(Class<? extends Codec<?>> codecType) {
        try {
            return codecType.getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot create the codec: codecType=" + codecType, e);
        }
    }

    /** Returns the codec of a list whose elements each take at least one byte. */
    public static <T> Codec<List<T>> createListCodec(Codec<T> elementCodec) {
        return Codec.of(
                (writer, elements) -> {
                    writer.writeInt(elements.size());
                    for (T element : elements) {
                        elementCodec.write(writer, element);
                    }
                },
                reader -> {
                    int elementCount = reader.readLength();
                    var elements = new ArrayList<T>(elementCount);
                    for (int index = 0; index < elementCount; index++) {
                        elements.add(elementCodec.read(reader));
                    }
                    return elements;
                });
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> deriveErased(Type type) {
        Codec<?> codec = switch (type) {
            case Class<?> rawType -> CODECS.get(rawType);
            case ParameterizedType generic
            when generic.getRawType().equals(List.class) ->
                createListCodec(deriveErased(generic.getActualTypeArguments()[0]));
            case ParameterizedType generic
            when generic.getRawType().equals(Optional.class) ->
                createOptionalCodec(deriveErased(generic.getActualTypeArguments()[0]));
            default -> throw new IllegalArgumentException("no codec for type=" + type);
        };
        return (Codec<Object>) codec;
    }

    private static <T> Codec<Optional<T>> createOptionalCodec(Codec<T> valueCodec) {
        return Codec.of(
                (writer, optional) -> {
                    writer.writeBoolean(optional.isPresent());
                    optional.ifPresent(value -> valueCodec.write(writer, value));
                },
                reader -> reader.readBoolean() ? Optional.of(valueCodec.read(reader)) : Optional.empty());
    }

    private static void writeLongs(ByteWriter writer, long[] values) {
        writer.writeInt(values.length);
        for (long value : values) {
            writer.writeLong(value);
        }
    }

    private static long[] readLongs(ByteReader reader) {
        long[] values = new long[reader.readLength()];
        Arrays.setAll(values, _ -> reader.readLong());
        return values;
    }
}
