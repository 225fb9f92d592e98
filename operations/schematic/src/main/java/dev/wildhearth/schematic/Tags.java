package dev.wildhearth.schematic;

import java.util.List;
import java.util.Optional;
import net.kyori.adventure.nbt.BinaryTag;
import net.kyori.adventure.nbt.ByteBinaryTag;
import net.kyori.adventure.nbt.CompoundBinaryTag;
import net.kyori.adventure.nbt.IntBinaryTag;
import net.kyori.adventure.nbt.ListBinaryTag;
import net.kyori.adventure.nbt.LongBinaryTag;
import net.kyori.adventure.nbt.ShortBinaryTag;

/** Typed access to a compound's fields. The library's getters would return a default for a field of the wrong type. */
final class Tags {
    private Tags() {}

    static <T extends BinaryTag> Optional<T> findField(CompoundBinaryTag parent, String name, Class<T> type) {
        return Optional.ofNullable(parent.get(name)).map(tag -> castTag(tag, name, type));
    }

    static <T extends BinaryTag> T getField(CompoundBinaryTag parent, String name, Class<T> type) {
        return findField(parent, name, type).orElseThrow(() -> createMissingField(name));
    }

    /** Returns an empty list if the field is absent. */
    static List<CompoundBinaryTag> listCompounds(CompoundBinaryTag parent, String name) {
        return findField(parent, name, ListBinaryTag.class).stream()
                .flatMap(ListBinaryTag::stream)
                .map(tag -> castTag(tag, name, CompoundBinaryTag.class))
                .toList();
    }

    /** Reads an integer tag of any width. A byte and a short are unsigned. */
    static Optional<Long> findInteger(CompoundBinaryTag parent, String name, long min, long max) {
        return Optional.ofNullable(parent.get(name)).map(tag -> {
            long value = switch (tag) {
                case ByteBinaryTag number -> Byte.toUnsignedLong(number.value());
                case ShortBinaryTag number -> Short.toUnsignedLong(number.value());
                case IntBinaryTag number -> number.value();
                default -> castTag(tag, name, LongBinaryTag.class).value();
            };
            if (value < min || value > max) {
                throw new SchematicException("a field of the schematic is out of range: field=%s value=%d min=%d max=%d"
                        .formatted(name, value, min, max));
            }
            return value;
        });
    }

    static int getInteger(CompoundBinaryTag parent, String name, int min, int max) {
        return findInteger(parent, name, min, max)
                .orElseThrow(() -> createMissingField(name))
                .intValue();
    }

    private static <T extends BinaryTag> T castTag(BinaryTag tag, String name, Class<T> type) {
        if (!type.isInstance(tag)) {
            throw new SchematicException(
                    "a field of the schematic has the wrong type: field=%s tag_type=%d expected_type=%s"
                            .formatted(name, tag.type().id(), type.getSimpleName()));
        }
        return type.cast(tag);
    }

    private static SchematicException createMissingField(String name) {
        return new SchematicException("the schematic lacks a required field: field=" + name);
    }
}
