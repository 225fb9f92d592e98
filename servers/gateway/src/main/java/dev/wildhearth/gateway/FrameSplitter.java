package dev.wildhearth.gateway;

import com.google.protobuf.CodedInputStream;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.Fragment;
import dev.wildhearth.protocol.ServerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.ObjIntConsumer;

/**
 * Splits an encoded {@link ServerFrame} into fragments, which the client applies together. For a client that accepts
 * none, it splits between fields, and sends a single field above the limit as a frame by itself.
 */
record FrameSplitter(int maxFrameBytes, boolean acceptsFragments) {
    /** The default limit of common engines' WebSocket clients. */
    static final FrameSplitter DEFAULT = new FrameSplitter(65_535, false);

    /** An upper bound on the tags, lengths and flag around a fragment's data. */
    private static final int FRAGMENT_OVERHEAD_BYTES = 16;

    /** {@code requestedBytes} is {@code Hello.max_frame_bytes}. */
    static FrameSplitter forRequestedLimit(int requestedBytes) {
        return requestedBytes == 0
                ? DEFAULT
                : new FrameSplitter(
                        (int) Math.min(Integer.toUnsignedLong(requestedBytes), DEFAULT.maxFrameBytes), true);
    }

    /** Passes the equivalent frames to {@code sink}, each as an array that is valid during the call, and a length. */
    void splitFrame(FrameBuilder frame, ObjIntConsumer<byte[]> sink) {
        int length = frame.getSizeBytes();
        if (acceptsFragments) {
            sendPart(frame, 0, length, sink);
            return;
        }
        CodedInputStream input = CodedInputStream.newInstance(frame.getBuffer(), 0, length);
        int frameOffset = 0;
        for (int fieldOffset = 0; fieldOffset < length; fieldOffset = input.getTotalBytesRead()) {
            skipField(input);
            if (input.getTotalBytesRead() - frameOffset > maxFrameBytes && fieldOffset > frameOffset) {
                sendPart(frame, frameOffset, fieldOffset, sink);
                frameOffset = fieldOffset;
            }
        }
        sendPart(frame, frameOffset, length, sink);
    }

    /** Overwrites the parts before {@code startOffset}, which have been sent. */
    private void sendPart(FrameBuilder frame, int startOffset, int endOffset, ObjIntConsumer<byte[]> sink) {
        byte[] encoding = frame.getBuffer();
        if (endOffset - startOffset <= maxFrameBytes || !acceptsFragments) {
            System.arraycopy(encoding, startOffset, encoding, 0, endOffset - startOffset);
            sink.accept(encoding, endOffset - startOffset);
            return;
        }
        FrameBuilder scratch = frame.getScratchBuilder();
        int maxDataBytes = maxFrameBytes - FRAGMENT_OVERHEAD_BYTES;
        for (int offset = startOffset; offset < endOffset; offset += maxDataBytes) {
            int dataBytes = Math.min(maxDataBytes, endOffset - offset);
            int contentOffset = scratch.startMessage(ServerFrame.FRAGMENT_FIELD_NUMBER);
            scratch.appendField(Fragment.DATA_FIELD_NUMBER, encoding, offset, dataBytes);
            if (offset + dataBytes == endOffset) {
                scratch.appendVarint(Fragment.IS_LAST_FIELD_NUMBER, 1);
            }
            scratch.finishMessageUnlessEmpty(contentOffset);
            sink.accept(scratch.getBuffer(), scratch.getSizeBytes());
            scratch.clear();
        }
    }

    private static void skipField(CodedInputStream input) {
        try {
            input.skipField(input.readTag());
        } catch (IOException e) {
            throw new UncheckedIOException("the gateway built an invalid frame", e);
        }
    }
}
