package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.List;

/** What a log entry does when it is applied. */
public sealed interface Operation permits Operation.Commands, Operation.Rejoin, Membership {
    /** Estimated memory that one entry or command occupies beyond its payload. */
    int OVERHEAD_BYTES = 24;

    /** Returns the size that counts toward flow control and snapshot limits. */
    default int getSizeBytes() {
        return OVERHEAD_BYTES;
    }

    /** State machine commands, in the order in which they were proposed. */
    @Tag(1)
    record Commands(List<byte[]> commands) implements Operation {
        @Override
        public int getSizeBytes() {
            int sizeBytes = 0;
            for (byte[] command : commands) {
                sizeBytes += OVERHEAD_BYTES + command.length;
            }
            return sizeBytes;
        }
    }

    /** Ends the recovery of the process that drew {@code nonce}. Each leader begins its term with its own. */
    @Tag(2)
    record Rejoin(NodeId nodeId, long nonce) implements Operation {}
}
