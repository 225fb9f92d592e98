package dev.wildhearth.checker.format;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayList;
import java.util.List;

/** Encodes one player's edits as differences from each other, which keeps histories small. */
public final class EditBlockBuilder {
    private static final Codec<EditStatus> STATUS_CODEC = Codecs.derive(EditStatus.class);

    private final long playerId;
    private final Permissions permissions;
    private final ByteWriter writer = new ByteWriter();
    private final ByteWriter waitWriter = new ByteWriter();
    private long sequenceNumber;
    private long sentMillis;

    public EditBlockBuilder(long playerId, Permissions permissions) {
        this.permissions = permissions;
        this.playerId = playerId;
    }

    public static List<SentEdit> decodeEdits(HistoryRecord.EditBlock block) {
        var edits = new ArrayList<SentEdit>();
        var reader = new ByteReader(block.encodedEdits());
        var waitReader = new ByteReader(block.encodedWorkerWaits());
        long sequenceNumber = 0;
        long sentMillis = 0;
        while (reader.hasRemaining()) {
            sequenceNumber += decodeZigZag(reader.readLong());
            sentMillis += decodeZigZag(reader.readLong());
            long resolvedMillis = sentMillis + reader.readLong();
            EditStatus status = STATUS_CODEC.read(reader);
            edits.add(new SentEdit(
                    block.playerId(),
                    block.permissions(),
                    sequenceNumber,
                    reader.readInt(),
                    reader.readBytes(),
                    status,
                    sentMillis,
                    resolvedMillis,
                    waitReader.hasRemaining() ? waitReader.readLong() : 0));
        }
        return edits;
    }

    public void addEdit(SentEdit edit) {
        writer.writeLong(encodeZigZag(edit.sequenceNumber() - sequenceNumber));
        writer.writeLong(encodeZigZag(edit.sentMillis() - sentMillis));
        writer.writeLong(edit.resolvedMillis() - edit.sentMillis());
        STATUS_CODEC.write(writer, edit.status());
        writer.writeInt(edit.actionId());
        writer.writeBytes(edit.payload());
        waitWriter.writeLong(edit.workerWaitMillis());
        sequenceNumber = edit.sequenceNumber();
        sentMillis = edit.sentMillis();
    }

    public int getByteCount() {
        return writer.size();
    }

    /** Returns the edits added so far, and starts a new block. */
    public HistoryRecord.EditBlock takeBlock() {
        var block = new HistoryRecord.EditBlock(playerId, permissions, writer.toByteArray(), waitWriter.toByteArray());
        waitWriter.clear();
        writer.clear();
        sequenceNumber = 0;
        sentMillis = 0;
        return block;
    }

    private static long encodeZigZag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    private static long decodeZigZag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }
}
