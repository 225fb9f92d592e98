package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.Tag;
import java.util.List;
import java.util.random.RandomGenerator;

/** A distribution of stored chunk sizes. Tags and components are part of the chunk store's storage format. */
public sealed interface ChunkSizes {
    /** Leaves room for containers and machines below {@link dev.wildhearth.world.Resource#MAX_CONTENT_BYTES}. */
    int MAX_BYTES = 3 << 20;

    /** Returns a size from 0 to {@link #MAX_BYTES}. */
    int drawBytes(RandomGenerator random);

    static ChunkSizes ofConstant(int chunkBytes) {
        return new Uniform(chunkBytes, chunkBytes);
    }

    /** Includes both bounds. */
    @Tag(1)
    record Uniform(int minBytes, int maxBytes) implements ChunkSizes {
        public Uniform {
            checkRange(minBytes, maxBytes);
        }

        @Override
        public int drawBytes(RandomGenerator random) {
            return random.nextInt(minBytes, maxBytes + 1);
        }
    }

    /** One size of a {@link Weighted} distribution. */
    record Choice(int chunkBytes, int weight) {
        public Choice {
            checkRange(chunkBytes, chunkBytes);
            if (weight <= 0) {
                throw new IllegalArgumentException("weight must be positive: weight=" + weight);
            }
        }
    }

    /** Draws each choice in proportion to its weight. */
    @Tag(2)
    record Weighted(List<Choice> choices) implements ChunkSizes {
        public Weighted {
            if (choices.isEmpty()) {
                throw new IllegalArgumentException("choices must not be empty");
            }
            choices = List.copyOf(choices);
        }

        @Override
        public int drawBytes(RandomGenerator random) {
            long remainingWeight =
                    random.nextLong(choices.stream().mapToLong(Choice::weight).sum());
            int index = 0;
            while (remainingWeight >= choices.get(index).weight()) {
                remainingWeight -= choices.get(index++).weight();
            }
            return choices.get(index).chunkBytes();
        }
    }

    /** Has the arithmetic mean {@code meanBytes} before sizes are capped at {@code maxBytes}. */
    @Tag(3)
    record Lognormal(long meanBytes, long sigmaMillionths, int maxBytes) implements ChunkSizes {
        public Lognormal {
            checkRange(0, maxBytes);
        }

        @Override
        public int drawBytes(RandomGenerator random) {
            double sigma = sigmaMillionths / 1e6;
            double factor = StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
            return Math.clamp(Math.round(meanBytes * factor), 0, maxBytes);
        }
    }

    private static void checkRange(int minBytes, int maxBytes) {
        if (minBytes < 0 || minBytes > maxBytes || maxBytes > MAX_BYTES) {
            throw new IllegalArgumentException("chunk sizes must be from 0 to %d: minBytes=%d maxBytes=%d"
                    .formatted(MAX_BYTES, minBytes, maxBytes));
        }
    }
}
