package dev.wildhearth.runtime.upgrade;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.Release;
import java.io.IOException;
import java.util.Optional;

/** Serves one connection of the {@link VersionProtocol}. */
public record VersionService(ClusterVersion clusterVersion, Connection<VersionProtocol.Response> connection)
        implements ConnectionHandler<VersionProtocol.Request> {
    public static void startListening(Network network) {
        network.listen(
                VersionProtocol.PROTOCOL, connection -> new VersionService(network.getClusterVersion(), connection));
    }

    @Override
    public void onMessage(VersionProtocol.Request request) {
        Release release = clusterVersion.getAnnouncement().release();
        Optional<String> refusal = release.supportsVersion(request.version())
                ? executeStep(request)
                : Optional.of("its release does not support the version: release=%s supported_versions=%s"
                        .formatted(release.name(), release.formatRange()));
        connection.send(new VersionProtocol.Response(
                release, clusterVersion.getPreparedVersion(), clusterVersion.getActiveVersion(), refusal));
    }

    @Override
    public void onClose() {}

    private Optional<String> executeStep(VersionProtocol.Request request) {
        try {
            switch (request.step()) {
                case CHECK -> {}
                case PREPARE -> clusterVersion.prepareVersion(request.version());
                case ACTIVATE -> clusterVersion.activateVersion(request.version());
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("it cannot store the version: cause=" + e);
        }
    }
}
