package dev.wildhearth.simulator;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import java.util.function.Consumer;

/** The calls that both SDKs have, so that one test can run with either. */
public interface SdkDriver {
    interface Factory {
        /** Starts a login. {@code onFrame} receives each frame that the SDK has applied. */
        SdkDriver startClient(PlayerTransport host, Transport transport, String token, Consumer<ServerFrame> onFrame);
    }

    /** {@code value} is a block's type or the item count of all slots, and 0 for an absent part. */
    record PartState(PartStatus status, int value) {
        public boolean isCurrent() {
            return status == PartStatus.CURRENT;
        }
    }

    void setViewRadius(int radiusChunks);

    void openContainer(Position position);

    void closeContainer(Position position);

    PartState readBlock(Position position);

    PartState readContainer(Position position);

    PartState readInventory();

    boolean hasStaleParts();

    void moveTo(Position position);

    void submitEdit(Action action, Consumer<EditResult> callback);
}
