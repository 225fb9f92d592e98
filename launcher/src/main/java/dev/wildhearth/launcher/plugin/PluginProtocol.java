package dev.wildhearth.launcher.plugin;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/** Lets the administrator list and read the jars that a worker runs. Each request has one response. */
public final class PluginProtocol {
    static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("plugins", 1, Request.class, Response.class, Role.ADMIN);

    private PluginProtocol() {}

    /** One jar. {@code digest} is its SHA-256 in hexadecimal. */
    public record Jar(String name, long sizeBytes, String digest) {}

    public sealed interface Request {}

    @Tag(1)
    public record ListJars() implements Request {}

    @Tag(2)
    public record ReadPage(String name, long offset) implements Request {}

    public sealed interface Response {}

    @Tag(1)
    public record JarList(List<Jar> jars) implements Response {}

    /** The next bytes of a jar; at least one before its end. */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(2)
    public record Page(byte[] bytes) implements Response {}

    static boolean isJarName(String name) {
        return name.matches("[^./][^/\\r\\n]*\\.jar");
    }
}
