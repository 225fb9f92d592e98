package dev.wildhearth.compare.load;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the edits of {@code town} or {@code spread}: 75% change one chunk, and 25% two to four. Not thread-safe. */
public final class EditGenerator {
    /** Consecutive edits of one player in {@code spread}. They share an area, so both systems get the same number. */
    public static final int CONSECUTIVE_EDIT_COUNT = 16;

    /** Cumulative weights of a Zipf distribution with exponent 1. */
    private static final double[] TOWN_WEIGHTS = computeTownWeights();

    private final Workload workload;
    private final int playerCount;
    private final RandomGenerator random;
    private long editCount;
    private int currentPlayerIndex;

    public EditGenerator(Workload workload, int playerCount, RandomGenerator random) {
        this.workload = workload;
        this.playerCount = playerCount;
        this.random = random;
    }

    /** Draws the next edit of a random player, who makes {@link #CONSECUTIVE_EDIT_COUNT} in a row. */
    public ChunkEdit generateEdit() {
        if (editCount++ % CONSECUTIVE_EDIT_COUNT == 0) {
            currentPlayerIndex = random.nextInt(playerCount);
        }
        return generateEdit(currentPlayerIndex);
    }

    /** In {@code spread}, the first chunk is in the player's share of the world, and the others are anywhere. */
    public ChunkEdit generateEdit(int playerIndex) {
        int chunkCount = random.nextInt(4) == 0 ? random.nextInt(2, 5) : 1;
        var chunkIndexes = new IntArrayList(chunkCount);
        if (workload == Workload.SPREAD) {
            chunkIndexes.add(workload.getShare(playerIndex, playerCount).getCyclic(random.nextLong()));
        }
        while (chunkIndexes.size() < chunkCount) {
            int chunkIndex = selectChunk();
            if (!chunkIndexes.contains(chunkIndex)) {
                chunkIndexes.add(chunkIndex);
            }
        }
        byte[] data = new byte[ChunkEdit.DATA_BYTES];
        random.nextBytes(data);
        return new ChunkEdit(chunkIndexes.toIntArray(), data);
    }

    private int selectChunk() {
        if (workload == Workload.SPREAD) {
            return random.nextInt(workload.getChunkCount());
        }
        int index = Arrays.binarySearch(TOWN_WEIGHTS, random.nextDouble(TOWN_WEIGHTS[TOWN_WEIGHTS.length - 1]));
        return index >= 0 ? index : -index - 1;
    }

    private static double[] computeTownWeights() {
        double[] weights = IntStream.rangeClosed(1, Workload.TOWN.getChunkCount())
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        return weights;
    }
}
