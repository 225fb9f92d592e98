package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Position;
import org.jspecify.annotations.Nullable;

/**
 * An edit without a sequence number. {@link Actions} creates the built-in ones.
 *
 * @param anchor a position in the edit's main chunk, which selects the worker; {@code null} for the player's position
 */
public record Action(
        int actionId, ByteString payload, @Nullable Position anchor) {
    Edit toEdit(long sequenceNumber) {
        var edit = Edit.newBuilder()
                .setSequenceNumber(sequenceNumber)
                .setActionId(actionId)
                .setPayload(payload);
        if (anchor != null) {
            edit.setAnchor(anchor);
        }
        return edit.build();
    }
}
