package dev.wildhearth.consensus.storage;

import java.util.List;
import java.util.function.Supplier;

/** The state machine's state after an entry. Each of {@code parts} may be called repeatedly and on any thread. */
public record Snapshot(Metadata metadata, List<Supplier<byte[]>> parts) {
    /** The last entry that a snapshot includes, and the membership that the entry at {@code membershipIndex} set. */
    public record Metadata(long index, int term, long membershipIndex, Membership membership, int partCount) {}

    public static Snapshot ofEncodedParts(Metadata metadata, List<byte[]> parts) {
        return new Snapshot(
                metadata,
                parts.stream().<Supplier<byte[]>>map(part -> () -> part).toList());
    }
}
