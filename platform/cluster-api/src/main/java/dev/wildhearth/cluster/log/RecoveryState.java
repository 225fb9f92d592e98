package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.LockWitness;
import java.util.List;

/**
 * What a rolled-back log needs besides the records to continue. Each store keeps a copy.
 *
 * @param incarnationStarts the first position of each of the latest incarnations, in ascending order
 */
public record RecoveryState(List<QualifiedPosition> incarnationStarts, LockWitness lockWitness) {
    public static final RecoveryState NONE = new RecoveryState(List.of(), LockWitness.NONE);

    /** With this many incarnations, a store's copy fits in one 4 KiB page. */
    public static final int MAX_INCARNATION_COUNT = 192;
}
