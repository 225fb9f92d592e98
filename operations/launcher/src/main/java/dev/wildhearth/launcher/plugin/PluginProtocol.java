package dev.wildhearth.launcher.plugin;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** Lets the administrator, workers and lock replicas list, read and upload plug-in jars. Each request has one response. */
public final class PluginProtocol {
    static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("plugins", 3, Request.class, Response.class, Role.ADMIN, Role.WORKER, Role.LOCK);

    static final int PAGE_BYTES = 1 << 20;

    private PluginProtocol() {}

    /** One jar. {@code digest} is its SHA-256 in hexadecimal. */
    public record Jar(String name, long sizeBytes, String digest) {}

    public sealed interface Request {}

    /** Lists the jars of {@code version} or, if that is empty, those that the worker runs. */
    @Tag(1)
    public record ListJars(String version) implements Request {}

    @Tag(2)
    public record ReadPage(String version, String name, long offset) implements Request {}

    /** Part of a jar. A jar's pages are sent in order. */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(3)
    public record WritePage(String version, String name, long offset, byte[] bytes) implements Request {}

    /** Stores a version that was uploaded, or that another node has. A worker loads it, but does not activate it. */
    @Tag(4)
    public record StageVersion(String version) implements Request {}

    /** Lists when each deployed version took effect, as the node saw it. */
    @Tag(30)
    public record ListActivations() implements Request {}

    public sealed interface Response {}

    @Tag(1)
    public record JarList(List<Jar> jars) implements Response {}

    /** The next bytes of a jar; at least one before its end. */
    @SuppressWarnings("ArrayRecordComponent")
    @Tag(2)
    public record Page(byte[] bytes) implements Response {}

    /** A write or a staging has succeeded. */
    @Tag(3)
    public record Completed() implements Response {}

    /** A request has failed. */
    @Tag(4)
    public record Failed(String reason) implements Response {}

    @Tag(30)
    public record ActivationList(List<PluginActivation> activations) implements Response {}

    /** Returns the version of a set of jars: 16 hexadecimal digits that depend on their names and contents. */
    public static String computeVersion(List<Jar> jars) {
        String listing =
                jars.stream().map(jar -> jar.digest() + " " + jar.name() + "\n").collect(Collectors.joining());
        return HexFormat.of()
                .toHexDigits(UUID.nameUUIDFromBytes(listing.getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits());
    }

    static boolean isJarName(String name) {
        return name.matches("[^./][^/\\r\\n]*\\.jar");
    }
}
