package dev.wildhearth.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Derives a {@link Codec} from a type's declaration.
 *
 * <p>Supported: {@code int}, {@code long}, {@code boolean}, {@code String}, {@code byte[]}, {@code long[]}, enums (by
 * ordinal), {@code List}, {@code Optional}, records (components in order, without field tags) and sealed interfaces of
 * records that have a {@link Tag}. Types must not be recursive, which bounds the nesting of any input. Changing a
 * record's components changes the format, so the enclosing file or protocol needs a new version.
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
            if (type.isAnnotationPresent(EncodedBy.class)) {
                return createCustomCodec(type.getAnnotation(EncodedBy.class).value());
            }
            if (type.isEnum()) {
                return createEnumCodec(List.of(type.getEnumConstants()));
            }
            if (type.isRecord()) {
                return RecordCodec.create(type);
            }
            if (type.isSealed()) {
                return new UnionCodec(type);
            }
            return requireNonNull(SCALAR_CODECS.get(type), () -> "no codec for type=" + type);
        }
    };

    private Codecs() {}

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> derive(Class<T> type) {
        return (Codec<T>) CODECS.get(type);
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

    private static <T> Codec<T> createEnumCodec(List<T> constants) {
        return Codec.of(
                (writer, constant) -> writer.writeInt(constants.indexOf(constant)),
                reader -> constants.get(reader.readIndex(constants.size())));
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
