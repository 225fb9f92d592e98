package dev.wildhearth.world.undo;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.List;

/** A {@link JournalEntry} of format 1, whose claims have no path. */
record Format1JournalEntry(long runId, long stepNumber, List<StoredReversal> reversals) {
    private static final Codec<Format1JournalEntry> CODEC = Codecs.derive(Format1JournalEntry.class);

    record StoredClaim(Holding holding, Holding source, long count) {
        Claim toClaim() {
            return new Claim(holding, source, count, List.of());
        }
    }

    record StoredReversal(EditId editId, ChangeCounts changes, List<StoredClaim> usedClaims, List<Conflict> conflicts) {
        Reversal toReversal() {
            return new Reversal(
                    editId,
                    changes,
                    usedClaims.stream().map(StoredClaim::toClaim).toList(),
                    conflicts);
        }
    }

    static JournalEntry readEntry(ByteReader reader) {
        Format1JournalEntry entry = CODEC.read(reader);
        return new JournalEntry(
                entry.runId,
                entry.stepNumber,
                entry.reversals.stream().map(StoredReversal::toReversal).toList());
    }
}
