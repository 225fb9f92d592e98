package dev.wildhearth.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** A build's name, and the range of cluster versions in which it can run. */
public record Release(String name, int minClusterVersion, int maxClusterVersion) {
    public static final Release CURRENT = loadCurrentRelease();

    public boolean supportsVersion(int clusterVersion) {
        return clusterVersion >= minClusterVersion && clusterVersion <= maxClusterVersion;
    }

    public String formatRange() {
        return minClusterVersion + "-" + maxClusterVersion;
    }

    private static Release loadCurrentRelease() {
        var properties = new Properties();
        try (InputStream input = requireNonNull(Release.class.getResourceAsStream("release.properties"))) {
            properties.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read release.properties", e);
        }
        return new Release(
                requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "development"),
                Integer.parseInt(properties.getProperty("min_cluster_version")),
                Integer.parseInt(properties.getProperty("max_cluster_version")));
    }
}
