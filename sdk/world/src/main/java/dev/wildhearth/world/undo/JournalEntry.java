package dev.wildhearth.world.undo;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/**
 * The result of an {@link UndoStep}, which the step saves atomically with its changes. The journal holds the last
 * entry, and its audit trail holds the earlier ones for as long as it holds the edits that they reverted.
 *
 * @param operation the state after the step
 * @param debitedPlayerIds the players from whom the step took items. If the step stopped before an
 *     edit for lack of a confirmation, they include those of that edit.
 */
public record JournalEntry(
        long runId, long stepNumber, List<Reversal> reversals, UndoOperation operation, List<Long> debitedPlayerIds) {
    /** The journal is the record of player 0, which no token or rule can name. */
    public static final ResourceId RESOURCE_ID = new ResourceId(1);

    public static final String DATA_KEY = "wildhearth/undo";

    private static final int FORMAT_VERSION = 3;
    private static final Codec<JournalEntry> CODEC = Codecs.derive(JournalEntry.class);
    private static final Codec<Format2Entry> FORMAT_2_CODEC = Codecs.derive(Format2Entry.class);

    record Format2Entry(long runId, long stepNumber, List<Reversal> reversals) {}

    /** Creates an entry that precedes the first operation. */
    public JournalEntry(long runId, long stepNumber, List<Reversal> reversals) {
        this(runId, stepNumber, reversals, UndoOperation.INITIAL, List.of());
    }

    public static JournalEntry readFrom(Resource journal) {
        return decode(journal.getCustomValue(DATA_KEY));
    }

    /** An empty {@code value} is the entry before the first step. */
    public static JournalEntry decode(byte[] value) {
        if (value.length == 0) {
            return new JournalEntry(0, 0, List.of());
        }
        var reader = new ByteReader(value);
        int formatVersion = reader.readInt();
        if (formatVersion == 1) {
            return Format1JournalEntry.readEntry(reader);
        }
        if (formatVersion == 2) {
            Format2Entry entry = FORMAT_2_CODEC.read(reader);
            return new JournalEntry(entry.runId, entry.stepNumber, entry.reversals);
        }
        if (formatVersion != FORMAT_VERSION) {
            throw new DecodingException("unsupported undo journal: formatVersion=" + formatVersion);
        }
        return CODEC.read(reader);
    }

    public Mutation.SetCustomData toMutation() {
        var writer = new ByteWriter();
        writer.writeInt(FORMAT_VERSION);
        CODEC.write(writer, this);
        return new Mutation.SetCustomData(DATA_KEY, writer.toByteArray());
    }
}
