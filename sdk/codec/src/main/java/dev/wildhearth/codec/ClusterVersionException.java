package dev.wildhearth.codec;

/** A feature needs a higher cluster version than the active one. */
public final class ClusterVersionException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public ClusterVersionException(String feature, int requiredVersion, int activeVersion) {
        super(formatMessage(feature, requiredVersion, activeVersion));
    }

    /** Returns the text with which a rejection or a command refuses {@code feature}. */
    public static String formatMessage(String feature, int requiredVersion, int activeVersion) {
        return ("the feature needs a higher cluster version; upgrade all nodes, then run `cluster finalize`: "
                        + "feature=%s required_version=%d cluster_version=%d")
                .formatted(feature, requiredVersion, activeVersion);
    }
}
