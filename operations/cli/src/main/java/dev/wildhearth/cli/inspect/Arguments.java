package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.runtime.config.Durations;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters that validate the arguments of {@code audit}, {@code inspect} and {@code undo}. */
public final class Arguments {
    /** {@code X,Z} in chunks. */
    static final class ChunkId implements ITypeConverter<ResourceId> {
        @Override
        public ResourceId convert(String text) {
            int[] values = parseIntegers(text, 2);
            return ResourceId.ofChunk(values[0], values[1]);
        }
    }

    /** A decimal player id. */
    public static final class PlayerId implements ITypeConverter<ResourceId> {
        @Override
        public ResourceId convert(String text) {
            return ResourceId.ofPlayer(Long.parseLong(text));
        }
    }

    public static final class EntityId implements ITypeConverter<ResourceId> {
        @Override
        public ResourceId convert(String text) {
            return ResourceId.ofEntity(Long.parseLong(text));
        }
    }

    /** The name of a record. */
    static final class RecordId implements ITypeConverter<ResourceId> {
        static final String PREFIX = "record:";

        @Override
        public ResourceId convert(String text) {
            return ResourceId.ofRecord(text);
        }
    }

    /** A {@link ChunkId}, a {@link PlayerId}, or a {@link RecordId} after {@code record:}. */
    static final class AnyResourceId implements ITypeConverter<ResourceId> {
        @Override
        public ResourceId convert(String text) {
            if (text.startsWith(RecordId.PREFIX)) {
                return ResourceId.ofRecord(text.substring(RecordId.PREFIX.length()));
            }
            return text.contains(",") ? new ChunkId().convert(text) : new PlayerId().convert(text);
        }
    }

    /** {@code X,Y,Z} in blocks. */
    public static final class Block implements ITypeConverter<BlockPosition> {
        @Override
        public BlockPosition convert(String text) {
            int[] values = parseIntegers(text, 3);
            return new BlockPosition(values[0], values[1], values[2]);
        }
    }

    /** {@code X,Z,WIDTH,DEPTH} in chunks. */
    public static final class Rectangle implements ITypeConverter<ChunkRectangle> {
        @Override
        public ChunkRectangle convert(String text) {
            int[] values = parseIntegers(text, 4);
            return new ChunkRectangle(values[0], values[1], values[2], values[3]);
        }
    }

    /** An ISO 8601 time with an offset, or a duration before now. */
    public static final class Time implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            return text.contains("T")
                    ? OffsetDateTime.parse(text).toInstant()
                    : Instant.now().minus(Durations.parseDuration(text));
        }
    }

    /** The size of a result, which is held in memory. */
    static final class Limit implements ITypeConverter<Integer> {
        private static final int MAX_LIMIT = 100_000;

        @Override
        public Integer convert(String text) {
            int limit = Integer.parseInt(text);
            if (limit < 1 || limit > MAX_LIMIT) {
                throw new TypeConversionException("limit must be from 1 to %d: limit=%d".formatted(MAX_LIMIT, limit));
            }
            return limit;
        }
    }

    private Arguments() {}

    private static int[] parseIntegers(String text, int expectedCount) {
        // Reports print positions in parentheses.
        String[] fields = text.replaceFirst("^\\((.*)\\)$", "$1").split(",", -1);
        if (fields.length != expectedCount) {
            throw new TypeConversionException(
                    "expected %d comma-separated integers: value=%s".formatted(expectedCount, text));
        }
        return Arrays.stream(fields)
                .map(String::strip)
                .mapToInt(Integer::parseInt)
                .toArray();
    }
}
