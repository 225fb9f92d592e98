package dev.wildhearth.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** A record, because the JIT compiler treats record fields as constants and can inline both functions. */
record FunctionCodec<T>(BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) implements Codec<T> {
    @Override
    public void write(ByteWriter writer, T value) {
        encoder.accept(writer, value);
    }

    @Override
    public T read(ByteReader reader) {
        return decoder.apply(reader);
    }
}
