package dev.wildhearth.worker.context;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.util.List;

/** Takes the transient messages of committed edits. */
public interface MessageSink {
    /** {@code source} is the edit's player, or the chunk of its machine or block. */
    void publishMessages(ResourceId source, long commitPosition, List<TransientMessage> messages);
}
