package dev.wildhearth.consensus;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.Optional;

/** Lets an operator ask a group's leader to hand over to a named replica. */
public final class TransferProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("raft-transfer", 1, Request.class, Response.class, Role.ADMIN);

    private TransferProtocol() {}

    public record Request(NodeId target) {}

    /** Without a {@code refusal}, a leader has started an attempt. The caller observes the result, and may ask again. */
    public record Response(Optional<String> refusal) {}
}
