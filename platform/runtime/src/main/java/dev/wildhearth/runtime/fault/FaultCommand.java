package dev.wildhearth.runtime.fault;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/** Changes the injected faults of one node. The node echoes a command once it is in effect. */
public sealed interface FaultCommand {
    Protocol<FaultCommand, FaultCommand> PROTOCOL =
            Protocol.of("fault-injection", 1, FaultCommand.class, FaultCommand.class, Role.ADMIN);

    /** Replaces the sets of peers from which, and to which, data is held. */
    @Tag(0)
    record BlockTraffic(List<NodeId> inboundPeers, List<NodeId> outboundPeers) implements FaultCommand {}

    @Tag(1)
    record SetSyncDelay(long delayNanos) implements FaultCommand {}

    /** Adds to the offset of the wall clock. */
    @Tag(2)
    record StepWallClock(long stepMillis) implements FaultCommand {}

    @Tag(3)
    record SetDiskFull(boolean isFull) implements FaultCommand {}

    @Tag(4)
    record ClearFaults() implements FaultCommand {}

    /** Replaces the delay of all that the node sends to other servers. */
    @Tag(5)
    record SetSendDelay(long delayNanos) implements FaultCommand {}
}
