package dev.wildhearth.gateway;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wildhearth.protocol.Fragment;
import dev.wildhearth.protocol.ServerFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits an encoded {@link ServerFrame} into smaller frames, between its fields. A single field above the limit is
 * sent as fragments if the client accepts those, and otherwise as a frame by itself.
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

    /** Returns the frames that are equivalent to the first {@code length} bytes of {@code encoding}. */
    List<byte[]> splitFrame(byte[] encoding, int length) {
        var frames = new ArrayList<byte[]>();
        CodedInputStream input = CodedInputStream.newInstance(encoding, 0, length);
        int frameOffset = 0;
        for (int fieldOffset = 0; fieldOffset < length; fieldOffset = input.getTotalBytesRead()) {
            skipField(input);
            if (input.getTotalBytesRead() - frameOffset > maxFrameBytes && fieldOffset > frameOffset) {
                addFrame(frames, encoding, frameOffset, fieldOffset);
                frameOffset = fieldOffset;
            }
        }
        addFrame(frames, encoding, frameOffset, length);
        return frames;
    }

    private void addFrame(List<byte[]> frames, byte[] encoding, int startOffset, int endOffset) {
        if (endOffset - startOffset <= maxFrameBytes || !acceptsFragments) {
            frames.add(Arrays.copyOfRange(encoding, startOffset, endOffset));
            return;
        }
        int maxDataBytes = maxFrameBytes - FRAGMENT_OVERHEAD_BYTES;
        for (int offset = startOffset; offset < endOffset; offset += maxDataBytes) {
            int dataBytes = Math.min(maxDataBytes, endOffset - offset);
            Fragment.Builder fragment = Fragment.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(encoding, offset, dataBytes))
                    .setIsLast(offset + dataBytes == endOffset);
            frames.add(ServerFrame.newBuilder().setFragment(fragment).build().toByteArray());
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
