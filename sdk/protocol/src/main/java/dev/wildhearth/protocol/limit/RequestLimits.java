package dev.wildhearth.protocol.limit;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Pose;
import java.util.List;
import java.util.Optional;

/** The fixed limits on what a client sends, which gateways enforce and the SDK observes. */
public final class RequestLimits {
    public static final int MAX_ENTITY_CONTAINERS = 8;

    public static final int MAX_PAYLOAD_BYTES = 8 << 10;

    public static final int MAX_EXPECTED_BLOCKS = 32;
    public static final int MAX_OUTSTANDING_QUERIES = 4;
    public static final int MAX_POSE_STATE_BYTES = 32;

    /** The limit on the expected contents of all blocks of one edit. */
    public static final int MAX_EXPECTED_STACKS = 64;

    /** The lowest value of {@code Hello.max_frame_bytes}, other than 0. */
    public static final int MIN_SERVER_FRAME_LIMIT_BYTES = 1024;

    /** A client keeps, and may offer, the chunks up to this far outside its view. */
    public static final int VIEW_MARGIN_CHUNKS = 3;

    private static final int BYTES_PER_REQUEST = 1024;
    private static final int EDITS_PER_REQUEST = 16;
    private static final int FIELDS_PER_REQUEST = 128;

    private static final int MAX_FIELDS_PER_EDIT = 17;
    private static final int MAX_FIELDS_PER_EXPECTED_BLOCK = 9;
    private static final int MAX_FIELDS_PER_STACK = 4;

    private RequestLimits() {}

    /** Describes the limit that an edit with {@code payload} and {@code expectedBlocks} exceeds, if any. */
    public static Optional<String> findExceededLimit(ByteString payload, List<ExpectedBlock> expectedBlocks) {
        if (payload.size() > MAX_PAYLOAD_BYTES) {
            return Optional.of(
                    "payload is too large: size_bytes=%d limit=%d".formatted(payload.size(), MAX_PAYLOAD_BYTES));
        }
        if (expectedBlocks.size() > MAX_EXPECTED_BLOCKS) {
            return Optional.of("too many expected blocks: count=%d limit=%d"
                    .formatted(expectedBlocks.size(), MAX_EXPECTED_BLOCKS));
        }
        int stackCount = countExpectedStacks(expectedBlocks);
        return stackCount > MAX_EXPECTED_STACKS
                ? Optional.of("too many expected stacks: count=%d limit=%d".formatted(stackCount, MAX_EXPECTED_STACKS))
                : Optional.empty();
    }

    /** Describes the limit that {@code pose} exceeds, if any. */
    public static Optional<String> findExceededLimit(Pose pose) {
        return (pose.getYaw() | pose.getPitch()) >>> Short.SIZE == 0
                        && pose.getState().size() <= MAX_POSE_STATE_BYTES
                ? Optional.empty()
                : Optional.of(
                        "yaw and pitch must be from 0 to 65535, and state at most %d bytes: yaw=%d pitch=%d state_bytes=%d"
                                .formatted(
                                        MAX_POSE_STATE_BYTES,
                                        pose.getYaw(),
                                        pose.getPitch(),
                                        pose.getState().size()));
    }

    /** Returns an upper bound on the fields of {@code edit}, nested ones included. */
    public static int countMaxFields(Edit edit) {
        return MAX_FIELDS_PER_EDIT
                + MAX_FIELDS_PER_EXPECTED_BLOCK * edit.getExpectedBlocksCount()
                + MAX_FIELDS_PER_STACK * countExpectedStacks(edit.getExpectedBlocksList());
    }

    private static int countExpectedStacks(List<ExpectedBlock> expectedBlocks) {
        int stackCount = 0;
        for (int index = 0; index < expectedBlocks.size(); index++) {
            stackCount += expectedBlocks.get(index).getContents().getItemsCount();
        }
        return stackCount;
    }

    /** Returns how many requests a frame counts as. {@code fieldCount} includes nested and unknown fields. */
    public static int computeRequestCount(int sizeBytes, int fieldCount, int editCount, int openedContainerCount) {
        return 1
                + sizeBytes / BYTES_PER_REQUEST
                + openedContainerCount
                + Math.max(editCount / EDITS_PER_REQUEST, fieldCount / FIELDS_PER_REQUEST);
    }
}
