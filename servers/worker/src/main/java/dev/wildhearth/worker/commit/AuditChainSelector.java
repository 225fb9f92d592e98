package dev.wildhearth.worker.commit;

import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import java.util.function.IntSupplier;

/**
 * Decides which audit chain keeps a step's change of a player's record or a named record. In the players' chain it lets an
 * undo see that record's whole history, but displaces players' edits. So it goes there only while such changes stay below
 * a fraction of the players' own bytes. See journal/design/audit-trail.md.
 */
final class AuditChainSelector {
    private static final int PLAYER_BYTES_PER_STEP_BYTE = 8;
    private static final long INITIAL_STEP_BYTES = 64 << 10;
    private static final long MAX_STEP_BYTES = 1 << 20;

    private final IntSupplier clusterVersion;

    /** In players' bytes. */
    private long creditBytes = PLAYER_BYTES_PER_STEP_BYTE * INITIAL_STEP_BYTES;

    AuditChainSelector(IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    /** Returns whether the delta of {@code resourceId} needs {@link ResourceDelta#writeForMachineChain}. */
    boolean selectsMachineChain(ResourceId resourceId, ResourceDelta.Cause cause) {
        return creditBytes <= 0
                && isStepOfRecord(resourceId, cause)
                && clusterVersion.getAsInt() >= ResourceDelta.MACHINE_CHAIN_CLUSTER_VERSION;
    }

    /** Must follow {@link #selectsMachineChain} for each delta, whose encoding has {@code byteCount} bytes. */
    void recordDelta(ResourceDelta delta, int byteCount) {
        if (delta.cause().playerId() != 0) {
            creditBytes = Math.min(creditBytes + byteCount, PLAYER_BYTES_PER_STEP_BYTE * MAX_STEP_BYTES);
        } else if (creditBytes > 0 && isStepOfRecord(delta.resourceId(), delta.cause())) {
            creditBytes -= (long) PLAYER_BYTES_PER_STEP_BYTE * byteCount;
        }
    }

    private static boolean isStepOfRecord(ResourceId resourceId, ResourceDelta.Cause cause) {
        return cause.isMachineStep() && !resourceId.isChunk() && !resourceId.equals(JournalEntry.RESOURCE_ID);
    }
}
