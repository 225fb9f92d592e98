package dev.wildhearth.gateway;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.ExpectedContents;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Parses a client's frame at a bounded cost. A first pass, which allocates nothing, counts the fields and refuses a
 * frame that has too many. Unknown fields are counted and then discarded.
 */
final class FrameParser {
    /** {@code requestCount} is what the frame costs its sender. */
    record ParsedFrame(ClientFrame frame, int requestCount) {}

    /** Enough for a move, a window of edits, and closing and opening the maximum number of containers. */
    static final int MAX_FIELD_COUNT = 4096;

    /** Enough for the known chunks of the largest view. */
    static final int MAX_HELLO_FIELD_COUNT = 24_576;

    private static final Parser<ClientFrame> PARSER = DiscardUnknownFieldsParser.wrap(ClientFrame.parser());

    /** The message types, as far as they differ in which of their fields are messages. */
    private enum MessageType {
        FRAME,
        HELLO,
        EDIT,
        EXPECTED_BLOCK,
        EXPECTED_CONTENTS,
        FLAT
    }

    private final CodedInputStream input;
    private int fieldCount;
    private int helloFieldCount;

    private FrameParser(byte[] message) {
        input = CodedInputStream.newInstance(message);
    }

    /** May be called on any thread. */
    static ParsedFrame parseFrame(byte[] message, boolean isFirstFrame) throws RefusalException {
        if (message.length > PlayerConnection.MAX_CLIENT_FRAME_BYTES) {
            throw RefusalException.createLimitExceeded("frame is too large: size_bytes=%d limit=%d"
                    .formatted(message.length, PlayerConnection.MAX_CLIENT_FRAME_BYTES));
        }
        try {
            var parser = new FrameParser(message);
            parser.countFields(MessageType.FRAME, false);
            if (parser.helloFieldCount > 0 != isFirstFrame) {
                throw RefusalException.createMalformed("hello must be set in the first frame, and in no other");
            }
            ClientFrame frame = PARSER.parseFrom(message);
            return new ParsedFrame(
                    frame,
                    RequestLimits.computeRequestCount(
                            message.length,
                            parser.fieldCount + parser.helloFieldCount,
                            frame.getEditsCount(),
                            frame.getOpenContainersCount()));
        } catch (IOException e) {
            throw RefusalException.createMalformed("invalid ClientFrame: " + e.getMessage());
        }
    }

    private void countFields(MessageType type, boolean isInHello) throws IOException, RefusalException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw RefusalException.createMalformed("invalid ClientFrame: groups are not supported: tag=" + tag);
            }
            MessageType fieldType = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
                    ? findFieldType(type, WireFormat.getTagFieldNumber(tag))
                    : null;
            boolean isHelloField = isInHello || fieldType == MessageType.HELLO;
            countField(isHelloField);
            if (fieldType == null) {
                input.skipField(tag);
            } else {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                countFields(fieldType, isHelloField);
                input.popLimit(outerLimit);
            }
        }
    }

    private void countField(boolean isHelloField) throws RefusalException {
        if (isHelloField ? ++helloFieldCount > MAX_HELLO_FIELD_COUNT : ++fieldCount > MAX_FIELD_COUNT) {
            throw RefusalException.createLimitExceeded(
                    isHelloField
                            ? "hello has too many fields: limit=" + MAX_HELLO_FIELD_COUNT
                            : "frame has too many fields: limit=" + MAX_FIELD_COUNT);
        }
    }

    /** Returns null unless the field is a message. */
    private static @Nullable MessageType findFieldType(MessageType parent, int fieldNumber) {
        return switch (parent) {
            case FRAME ->
                switch (fieldNumber) {
                    case ClientFrame.HELLO_FIELD_NUMBER -> MessageType.HELLO;
                    case ClientFrame.EDITS_FIELD_NUMBER -> MessageType.EDIT;
                    case ClientFrame.MOVE_FIELD_NUMBER,
                            ClientFrame.CACHED_CHUNKS_FIELD_NUMBER,
                            ClientFrame.QUERIES_FIELD_NUMBER,
                            ClientFrame.POSE_FIELD_NUMBER,
                            ClientFrame.ENTITY_CONTAINERS_FIELD_NUMBER,
                            ClientFrame.CLOSE_CONTAINERS_FIELD_NUMBER,
                            ClientFrame.OPEN_CONTAINERS_FIELD_NUMBER -> MessageType.FLAT;
                    default -> null;
                };
            case HELLO ->
                fieldNumber == Hello.KNOWN_CHUNKS_FIELD_NUMBER
                                || fieldNumber == Hello.POSITION_FIELD_NUMBER
                                || fieldNumber == Hello.NEXT_POSITION_FIELD_NUMBER
                        ? MessageType.FLAT
                        : null;
            case EDIT ->
                switch (fieldNumber) {
                    case Edit.ANCHOR_FIELD_NUMBER, Edit.ORIGIN_FIELD_NUMBER -> MessageType.FLAT;
                    case Edit.EXPECTED_BLOCKS_FIELD_NUMBER -> MessageType.EXPECTED_BLOCK;
                    default -> null;
                };
            case EXPECTED_BLOCK ->
                switch (fieldNumber) {
                    case ExpectedBlock.POSITION_FIELD_NUMBER -> MessageType.FLAT;
                    case ExpectedBlock.CONTENTS_FIELD_NUMBER -> MessageType.EXPECTED_CONTENTS;
                    default -> null;
                };
            case EXPECTED_CONTENTS -> fieldNumber == ExpectedContents.ITEMS_FIELD_NUMBER ? MessageType.FLAT : null;
            case FLAT -> null;
        };
    }
}
