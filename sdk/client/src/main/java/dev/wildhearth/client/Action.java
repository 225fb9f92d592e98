package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.ExpectedBlock;
import dev.wildhearth.protocol.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An edit without a sequence number. {@link Actions} creates the built-in ones.
 *
 * @param anchor a position in the edit's main chunk, which selects the worker; {@code null} for the player's position
 * @param expectedBlocks the edit is rejected unless the world has these; see {@link VisibleWorld#addExpectations}
 */
public record Action(
        int actionId, ByteString payload, @Nullable Position anchor, List<ExpectedBlock> expectedBlocks) {
    public Action {
        expectedBlocks = List.copyOf(expectedBlocks);
    }

    /** Creates an action that expects no block. */
    public Action(int actionId, ByteString payload, @Nullable Position anchor) {
        this(actionId, payload, anchor, List.of());
    }

    /** Returns an action that is also rejected unless the block at {@code position} has {@code blockType}. */
    public Action withExpectedBlock(Position position, int blockType) {
        var blocks = new ArrayList<>(expectedBlocks);
        blocks.add(ExpectedBlock.newBuilder()
                .setPosition(position)
                .setBlockType(blockType)
                .build());
        return new Action(actionId, payload, anchor, blocks);
    }

    Edit.Builder toEdit(long sequenceNumber, long deadlineUnixMillis, PlayerPath.Waypoint origin) {
        var edit = Edit.newBuilder()
                .setOrigin(origin.position())
                .setTeleportNumber(origin.teleportNumber())
                .setSequenceNumber(sequenceNumber)
                .setActionId(actionId)
                .setPayload(payload)
                .setDeadlineUnixMillis(deadlineUnixMillis);
        expectedBlocks.forEach(edit::addExpectedBlocks);
        if (anchor != null) {
            edit.setAnchor(anchor);
        }
        return edit;
    }
}
