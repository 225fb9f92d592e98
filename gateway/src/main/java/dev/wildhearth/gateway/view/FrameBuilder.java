package dev.wildhearth.gateway.view;

import com.google.protobuf.WireFormat;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ServerFrame;
import java.util.ArrayList;
import java.util.List;

/**
 * Assembles one {@link ServerFrame} from encoded pieces, which works because concatenated Protobuf encodings merge. It
 * is reused for every frame.
 */
public final class FrameBuilder {
    private final ByteWriter writer = new ByteWriter(4096);
    private final List<byte[]> parts = new ArrayList<>();
    private int partBytes;
    private long position;

    public void append(ServerFrame fields) {
        byte[] encoding = fields.toByteArray();
        writer.writeRaw(encoding, 0, encoding.length);
    }

    /** Records that the frame reveals state from {@code logPosition}. */
    public void includePosition(long logPosition) {
        position = Math.max(position, logPosition);
    }

    /** Returns the highest log position that the frame reveals. */
    public long getPosition() {
        return position;
    }

    public int getSizeBytes() {
        return partBytes + writer.size();
    }

    /** Returns the pieces of the frame, and starts a new one. */
    public List<byte[]> takeParts() {
        finishPart();
        List<byte[]> frameParts = List.copyOf(parts);
        parts.clear();
        partBytes = 0;
        position = 0;
        return frameParts;
    }

    /** Appends a message field that consists of {@code header} and a range of {@code body}. */
    void appendMessage(int fieldNumber, byte[] header, byte[] body, int offset, int length) {
        writeFieldPrefix(writer, fieldNumber, header.length + length);
        writer.writeRaw(header, 0, header.length);
        writer.writeRaw(body, offset, length);
    }

    /** Appends {@code part} without copying it, so it must never change. */
    void appendPart(byte[] part) {
        finishPart();
        parts.add(part);
        partBytes += part.length;
    }

    /** Writes the tag and length of a length-delimited field. */
    static void writeFieldPrefix(ByteWriter target, int fieldNumber, int length) {
        target.writeInt((fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        target.writeInt(length);
    }

    private void finishPart() {
        if (writer.size() > 0) {
            parts.add(writer.toByteArray());
            partBytes += writer.size();
            writer.clear();
        }
    }
}
