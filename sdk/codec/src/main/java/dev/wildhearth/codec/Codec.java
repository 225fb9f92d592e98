package dev.wildhearth.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** A thread-safe binary encoding of {@code T}. Decoding malformed input throws {@link DecodingException}. */
public interface Codec<T> {
    void write(ByteWriter writer, T value);

    T read(ByteReader reader);

    default byte[] encode(T value) {
        var writer = new ByteWriter();
        write(writer, value);
        return writer.toByteArray();
    }

    /** Decodes one value that spans all of {@code bytes}. */
    default T decode(byte[] bytes) {
        return decode(bytes, bytes.length);
    }

    /** Decodes one value that spans the first {@code length} of {@code bytes}. The value does not refer to them. */
    default T decode(byte[] bytes, int length) {
        var reader = new ByteReader(bytes, 0, length);
        T value = read(reader);
        if (reader.hasRemaining()) {
            throw new DecodingException("trailing bytes: offset=%d length=%d".formatted(reader.getOffset(), length));
        }
        return value;
    }

    static <T> Codec<T> of(BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
        return new FunctionCodec<>(encoder, decoder);
    }
}
