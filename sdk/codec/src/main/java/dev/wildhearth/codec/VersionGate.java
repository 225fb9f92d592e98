package dev.wildhearth.codec;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether a codec may encode an addition that is marked with {@link Since}. The gate belongs to the process or
 * to the thread, not to a {@link ByteWriter}, so that it also covers bytes that are nested in other messages or stored.
 * Without a gate, as in unit tests and offline tools, every version is permitted.
 */
public final class VersionGate {
    /** The cluster version of all formats that have no {@link Since}. */
    public static final int BASE_VERSION = 1;

    /** Is called only for additions, on any thread that encodes one. */
    public interface Policy {
        /** Throws {@link ClusterVersionException} unless {@code requiredVersion} is active. */
        void requireVersion(int requiredVersion, String feature);
    }

    private static final ThreadLocal<@Nullable Policy> THREAD_POLICY = new ThreadLocal<>();
    private static volatile @Nullable Policy processPolicy;

    private VersionGate() {}

    /** Applies to all threads that have no policy of their own. A node's process calls it once. */
    public static void setProcessPolicy(Policy policy) {
        processPolicy = policy;
    }

    /** Sets or clears the calling thread's policy, for a node or a tool that shares its process with others. */
    public static void setThreadPolicy(@Nullable Policy policy) {
        THREAD_POLICY.set(policy);
    }

    /** A hand-written codec calls this before it writes an addition of {@code requiredVersion}. */
    public static void requireVersion(int requiredVersion, String feature) {
        Policy threadPolicy = THREAD_POLICY.get();
        Policy policy = threadPolicy == null ? processPolicy : threadPolicy;
        if (policy != null) {
            policy.requireVersion(requiredVersion, feature);
        }
    }
}
