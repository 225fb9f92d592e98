package dev.wildhearth.runtime.upgrade;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import java.util.Optional;

/** The steps of {@code cluster finalize}, which every node serves. Each request gets one response. */
public final class VersionProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("cluster-version", 1, Request.class, Response.class, Role.ADMIN);

    /** In the order of their execution. */
    public enum Step {
        /** Changes nothing. */
        CHECK,
        PREPARE,
        ACTIVATE
    }

    public record Request(Step step, int version) {}

    /** Without a {@code refusal}, the step's effect is durable. */
    public record Response(Release release, int preparedVersion, int activeVersion, Optional<String> refusal) {}

    private VersionProtocol() {}
}
