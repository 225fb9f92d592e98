package dev.wildhearth.evidence;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.IntSupplier;

/** A direct-mapped, thread-safe cache of 32-bit digests by the 64-bit hash of their input. */
public final class DigestCache {
    private static final int SHARED_ENTRY_COUNT = 1 << 22;
    /** An entry has the high half of the hash above the digest, so that one atomic access covers both. */
    private static final long TAG_MASK = -1L << Integer.SIZE;

    private static final VarHandle ENTRY = ValueLayout.JAVA_LONG.varHandle();

    private final MemorySegment entries;

    private DigestCache(MemorySegment entries) {
        this.entries = entries;
    }

    static DigestCache allocateEntries(int entryCount) {
        return new DigestCache(MemorySegment.ofArray(new long[Integer.highestOneBit(entryCount)]));
    }

    /** Returns a cache for all shards of one process. */
    public static DigestCache allocateShared() {
        return allocateEntries(SHARED_ENTRY_COUNT);
    }

    /** Returns a cache that all processes which map {@code file} share. */
    public static DigestCache mapFile(Path file) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return new DigestCache(channel.map(
                    FileChannel.MapMode.READ_WRITE, 0, (long) SHARED_ENTRY_COUNT * Long.BYTES, Arena.ofAuto()));
        }
    }

    int computeIfAbsent(long hash, IntSupplier digestSupplier) {
        long offset = (hash * Long.BYTES) & (entries.byteSize() - 1);
        long tag = (hash | Long.MIN_VALUE) & TAG_MASK;
        long entry = (long) ENTRY.getOpaque(entries, offset);
        if ((entry & TAG_MASK) != tag) {
            entry = tag | Integer.toUnsignedLong(digestSupplier.getAsInt());
            ENTRY.setOpaque(entries, offset, entry);
        }
        return (int) entry;
    }
}
