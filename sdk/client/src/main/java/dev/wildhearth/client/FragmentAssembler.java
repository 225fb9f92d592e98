package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Fragment;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one connection's frames. */
final class FragmentAssembler {
    private ByteString data = ByteString.EMPTY;

    /** Returns {@code frame} unless it is a fragment; the joined frame at the last fragment; and otherwise null. */
    @Nullable
    ReceivedFrame addFrame(ReceivedFrame frame) {
        if (!frame.getOtherFields().hasFragment()) {
            return frame;
        }
        Fragment fragment = frame.getOtherFields().getFragment();
        data = data.concat(fragment.getData());
        if (!fragment.getIsLast()) {
            return null;
        }
        var joinedFrame = new ReceivedFrame();
        joinedFrame.decodeBytes(data.asReadOnlyByteBuffer());
        data = ByteString.EMPTY;
        return joinedFrame;
    }
}
