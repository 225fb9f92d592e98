package dev.wildhearth.system.promises;

import dev.wildhearth.client.Actions;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The model of explosions, which toggle the blocks nearest to a center between air and rubble, and so commute. A shell
 * is the blocks at one squared distance. It is all rubble after an odd number of explosions, and otherwise all air.
 */
final class Craters {
    static final int RUBBLE_TYPE = 16;
    static final int MAX_SQUARED_RADIUS = 49;

    private static final int CENTER_BLOCK_INDEX = Sites.FIRST_CRATER_BLOCK_INDEX + 0x888;
    private static final int[] SHELL_SIZES = IntStream.rangeClosed(0, MAX_SQUARED_RADIUS)
            .map(shellIndex -> (int) IntStream.range(Sites.FIRST_CRATER_BLOCK_INDEX, Sites.END_BLOCK_INDEX)
                    .filter(blockIndex -> getShellIndex(blockIndex) == shellIndex)
                    .count())
            .toArray();

    private Craters() {}

    /** Returns the squared distance of a crater's block from its center. */
    static int getShellIndex(int blockIndex) {
        int x = (blockIndex & 15) - 8;
        int z = ((blockIndex >> 4) & 15) - 8;
        int y = ((blockIndex >> 8) & 15) - 8;
        return x * x + y * y + z * z;
    }

    /** Creates one edit with a crater in each chunk. Only {@code observedChunks} have accounts. */
    static Operation createExplosion(List<Holder> observedChunks, List<Holder> remoteChunks, int squaredRadius) {
        var changes = new HashMap<Account, Long>();
        int blockCount = 0;
        for (int shellIndex = 0; shellIndex <= squaredRadius; shellIndex++) {
            blockCount += SHELL_SIZES[shellIndex];
            for (Holder chunk : observedChunks) {
                changes.put(new Account(chunk, RUBBLE_TYPE, shellIndex), (long) SHELL_SIZES[shellIndex]);
            }
        }
        changes.values().removeIf(change -> change == 0);
        List<Position> centers = Stream.concat(observedChunks.stream(), remoteChunks.stream())
                .map(chunk -> Sites.getBlockPosition(chunk, CENTER_BLOCK_INDEX))
                .toList();
        return new Operation(Actions.triggerExplosion(centers, blockCount), changes, false);
    }

    /** Converts each shell's count of toggled blocks to its count of rubble. */
    static void reduceToggles(Map<Account, Long> balances) {
        balances.replaceAll((account, count) ->
                account.type() == RUBBLE_TYPE ? count % (2L * SHELL_SIZES[(int) account.id()]) : count);
    }
}
