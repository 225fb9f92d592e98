package dev.wildhearth.gateway.view;

import com.google.protobuf.WireFormat;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.protocol.ServerFrame;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one {@link ServerFrame} from encoded pieces, which works because concatenated Protobuf encodings merge. It
 * is reused for every frame.
 */
public final class FrameBuilder {
    private final ByteWriter writer = new ByteWriter(4096);

    /** Holds a message while its length grows beyond one byte. */
    private final ByteWriter movedContent = new ByteWriter();

    private @Nullable FrameBuilder scratchBuilder;
    private long position;

    /** Returns a second builder that is reused like this one. The caller must leave it empty. */
    public FrameBuilder getScratchBuilder() {
        if (scratchBuilder == null) {
            scratchBuilder = new FrameBuilder();
        }
        return scratchBuilder;
    }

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
        return writer.size();
    }

    /** Returns an array that starts with the frame, and is valid until the next change. */
    public byte[] getBuffer() {
        return writer.getBuffer();
    }

    /** Returns a copy of the contents, and starts a new frame. */
    byte[] takeBytes() {
        byte[] bytes = writer.toByteArray();
        clear();
        return bytes;
    }

    /** Starts a new frame. */
    public void clear() {
        writer.clear();
        position = 0;
    }

    /** Moves the fields from {@code offset} on in front of all others. */
    public void moveSuffixToStart(int offset) {
        byte[] buffer = writer.getBuffer();
        byte[] suffix = Arrays.copyOfRange(buffer, offset, writer.size());
        System.arraycopy(buffer, 0, buffer, suffix.length, offset);
        System.arraycopy(suffix, 0, buffer, 0, suffix.length);
    }

    /** Appends a length-delimited field whose content is a range of {@code content}. */
    public void appendField(int fieldNumber, byte[] content, int offset, int length) {
        appendFieldPrefix(fieldNumber, length);
        writer.writeRaw(content, offset, length);
    }

    public void appendVarint(int fieldNumber, long value) {
        writer.writeInt((fieldNumber << 3) | WireFormat.WIRETYPE_VARINT);
        writer.writeLong(value);
    }

    /** Starts a message field whose {@code fieldNumber} is below 16, and returns the offset of its content. */
    public int startMessage(int fieldNumber) {
        appendFieldPrefix(fieldNumber, 0);
        return writer.size();
    }

    /** Sets the length of the message at {@code contentOffset}, or removes its field if nothing was appended. */
    public void finishMessageUnlessEmpty(int contentOffset) {
        int length = writer.size() - contentOffset;
        if (length == 0) {
            writer.truncate(contentOffset - 2);
        } else if (length <= Byte.MAX_VALUE) {
            writer.getBuffer()[contentOffset - 1] = (byte) length;
        } else {
            movedContent.clear();
            movedContent.writeRaw(writer.getBuffer(), contentOffset, length);
            writer.truncate(contentOffset - 1);
            writer.writeInt(length);
            writer.writeRaw(movedContent.getBuffer(), 0, length);
        }
    }

    /** Starts a length-delimited field. The caller appends its {@code length} bytes. */
    void appendFieldPrefix(int fieldNumber, int length) {
        writer.writeInt((fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        writer.writeInt(length);
    }

    /** Appends the first {@code count} elements of {@code values} as the content of a packed {@code uint32} field. */
    void appendPackedValues(int[] values, int count) {
        for (int index = 0; index < count; index++) {
            writer.writeInt(values[index]);
        }
    }

    void appendRaw(byte[] source, int offset, int length) {
        writer.writeRaw(source, offset, length);
    }
}
