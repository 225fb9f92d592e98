package dev.wildhearth.codec;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes an implementation of a sealed interface as its {@link Tag} and then its components. */
final class UnionCodec implements Codec<Object> {
    private record Variant(Class<?> type, int tag, Codec<Object> codec) {}

    private final Class<?> type;

    /** Searched linearly, which for a few variants is faster than hashing. */
    private final Variant[] variants;

    private final @Nullable Variant[] variantsByTag;

    UnionCodec(Class<?> type) {
        this.type = type;
        variants = streamVariants(type).toArray(Variant[]::new);
        int maxTag = Stream.of(variants).mapToInt(Variant::tag).max().orElseThrow();
        variantsByTag = new Variant[maxTag + 1];
        for (Variant variant : variants) {
            if (variantsByTag[variant.tag()] != null) {
                throw new IllegalArgumentException("duplicate tag: type=%s tag=%d".formatted(type, variant.tag()));
            }
            variantsByTag[variant.tag()] = variant;
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        int index = 0;
        while (variants[index].type() != value.getClass()) {
            index++;
        }
        writer.writeInt(variants[index].tag());
        variants[index].codec().write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
        int tag = reader.readInt();
        Variant variant = tag >= 0 && tag < variantsByTag.length ? variantsByTag[tag] : null;
        if (variant == null) {
            throw new DecodingException("unknown tag: type=%s tag=%d".formatted(type.getSimpleName(), tag));
        }
        return variant.codec().read(reader);
    }

    private static Stream<Variant> streamVariants(Class<?> type) {
        if (type.isSealed()) {
            return Stream.of(type.getPermittedSubclasses()).flatMap(UnionCodec::streamVariants);
        }
        Tag tag = requireNonNull(type.getAnnotation(Tag.class), () -> "missing @Tag: type=" + type);
        return Stream.of(new Variant(type, tag.value(), Codecs.deriveErased(type)));
    }
}
