package dev.wildhearth.launcher.plugin;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Makes a majority of {@code replicas} store a version of the plug-ins; see {@link PluginReplica}. Blocking. */
public record PluginQuorum(Cluster cluster, List<NodeId> replicas) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Returns whether a majority has synced an intact copy of {@code version}. */
    public boolean tryStoreVersion(String version) {
        return hasMajority(requestStorage(version), PluginProtocol.Completed.class);
    }

    /** Like {@link #tryStoreVersion}, but throws with the replicas' responses. */
    void storeVersion(String version) {
        Map<NodeId, PluginProtocol.Response> responses = requestStorage(version);
        if (!hasMajority(responses, PluginProtocol.Completed.class)) {
            throw new ClusterException(
                    "the active plug-ins are unchanged, because no majority of lock replicas has stored the jars: version=%s responses=%s"
                            .formatted(version, responses));
        }
    }

    /** Does not wait for a minority that cannot change the result. */
    private Map<NodeId, PluginProtocol.Response> requestStorage(String version) {
        var responses = new ConcurrentSkipListMap<NodeId, PluginProtocol.Response>();
        for (NodeId replica : replicas) {
            var _ = RunningPlugins.sendRequest(
                            cluster.getAdminContext(), replica, new PluginProtocol.StageVersion(version), TIMEOUT)
                    .thenAccept(response ->
                            responses.put(replica, response.orElseGet(() -> new PluginProtocol.Failed("no response"))));
        }
        var _ = Polling.pollUntil(
                () -> responses.size() == replicas.size()
                        || hasMajority(responses, PluginProtocol.Completed.class)
                        || hasMajority(responses, PluginProtocol.Failed.class),
                TIMEOUT);
        return responses;
    }

    private boolean hasMajority(Map<NodeId, PluginProtocol.Response> responses, Class<?> responseType) {
        return responses.values().stream().filter(responseType::isInstance).count() > replicas.size() / 2;
    }
}
