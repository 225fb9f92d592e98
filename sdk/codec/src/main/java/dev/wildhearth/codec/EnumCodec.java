package dev.wildhearth.codec;

import java.lang.reflect.Field;
import java.util.List;

/**
 * Encodes an enum constant as its ordinal.
 *
 * @param baseCount the number of constants without {@link Since}, which precede the others
 */
record EnumCodec(List<Enum<?>> constants, int baseCount, List<Integer> versions) implements Codec<Enum<?>> {
    static EnumCodec create(Class<?> type) {
        List<Enum<?>> constants = List.of((Enum<?>[]) type.getEnumConstants());
        List<Integer> versions = constants.stream()
                .map(constant -> Codecs.getRequiredVersion(getField(constant)))
                .toList();
        return new EnumCodec(constants, Codecs.countBaseElements(type, versions), versions);
    }

    @Override
    public void write(ByteWriter writer, Enum<?> constant) {
        @SuppressWarnings("EnumOrdinal")
        int ordinal = constant.ordinal();
        if (ordinal >= baseCount) {
            VersionGate.requireVersion(
                    versions.get(ordinal), constant.getDeclaringClass().getSimpleName() + "." + constant.name());
        }
        writer.writeInt(ordinal);
    }

    @Override
    public Enum<?> read(ByteReader reader) {
        return constants.get(reader.readIndex(constants.size()));
    }

    private static Field getField(Enum<?> constant) {
        try {
            return constant.getDeclaringClass().getField(constant.name());
        } catch (NoSuchFieldException e) {
            throw new IllegalArgumentException("enum constant has no field: constant=" + constant, e);
        }
    }
}
