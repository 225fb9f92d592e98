package dev.wildhearth.codec;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes an implementation of a sealed interface as its {@link Tag} and then its components. */
final class UnionCodec implements Codec<Object> {
    private record Variant(int tag, Codec<Object> codec) {}

    private final Class<?> type;
    private final Map<Class<?>, Variant> variantsByClass = new HashMap<>();
    private final @Nullable Variant[] variantsByTag;

    UnionCodec(Class<?> type) {
        this.type = type;
        collectVariants(type);
        int maxTag =
                variantsByClass.values().stream().mapToInt(Variant::tag).max().orElseThrow();
        variantsByTag = new Variant[maxTag + 1];
        for (Variant variant : variantsByClass.values()) {
            if (variantsByTag[variant.tag()] != null) {
                throw new IllegalArgumentException("duplicate tag: type=%s tag=%d".formatted(type, variant.tag()));
            }
            variantsByTag[variant.tag()] = variant;
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        Variant variant = requireNonNull(variantsByClass.get(value.getClass()));
        writer.writeInt(variant.tag());
        variant.codec().write(writer, value);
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

    private void collectVariants(Class<?> sealedType) {
        for (Class<?> subtype : sealedType.getPermittedSubclasses()) {
            if (subtype.isSealed()) {
                collectVariants(subtype);
            } else {
                Tag tag = requireNonNull(subtype.getAnnotation(Tag.class), () -> "missing @Tag: type=" + subtype);
                variantsByClass.put(subtype, new Variant(tag.value(), Codecs.deriveErased(subtype)));
            }
        }
    }
}
