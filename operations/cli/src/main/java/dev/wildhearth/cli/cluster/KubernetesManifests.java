package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills the templates in {@code kubernetes/} from a cluster file: one pod per node, since each has its own ports and keys. */
record KubernetesManifests(ClusterConfig config, String image, int storeVolumeGib) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
    private static final Pattern IMAGE = Pattern.compile("\\w[\\w./:@-]*");

    /** A DNS label that leaves room for the suffixes that Kubernetes and the templates add. */
    private static final Pattern HOST_NAME = Pattern.compile("[a-z]([a-z0-9-]{0,48}[a-z0-9])?");

    private record Requests(int cores, int memoryGib, int volumeGib) {}

    KubernetesManifests {
        if (!IMAGE.matcher(image).matches()) {
            throw new ConfigurationException("image must be an image reference: image=" + image);
        }
        if (storeVolumeGib < 1) {
            throw new ConfigurationException("store_volume_gib must be at least 1: store_volume_gib=" + storeVolumeGib);
        }
        config.getHosts().forEach(KubernetesManifests::validateHost);
    }

    String formatYaml() {
        var yaml = new StringBuilder();
        for (NodeId nodeId : config.getAllNodes()) {
            Map<String, Object> values = createValues(config.getNode(nodeId));
            yaml.append(fillTemplate("node", values));
            if (nodeId.role() == Role.GATEWAY) {
                yaml.append(fillTemplate("players", values));
            }
        }
        for (Role role : Role.values()) {
            int nodeCount = config.getNodes(role).size();
            if (nodeCount > 0) {
                yaml.append(fillTemplate("role", Map.of("role", role, "min_available", nodeCount - 1)));
            }
        }
        return yaml.toString();
    }

    private Map<String, Object> createValues(NodeConfig node) {
        Requests requests = switch (node.id().role()) {
            case LOCK, ADMIN -> new Requests(2, 3, 20);
            case COMMITLOG -> new Requests(2, 4, 50);
            case CHUNKSTORE -> new Requests(3, 12, storeVolumeGib);
            case WORKER -> new Requests(1, 3, 2);
            case GATEWAY -> new Requests(4, 8, 2);
        };
        var values = new HashMap<String, Object>();
        values.put("host", node.host().name());
        values.put("zone", node.host().zone());
        values.put("node", node.id());
        values.put("role", node.id().role());
        values.put("port", node.getPort());
        values.put("operations_port", node.getOperationsPort());
        values.put("player_port", node.getPlayerPort());
        values.put("image", image);
        values.put("cores", requests.cores());
        values.put("memory_gib", requests.memoryGib());
        values.put("volume_gib", requests.volumeGib());
        return values;
    }

    private static void validateHost(HostConfig host) {
        String problem;
        if (host.getNodeIds().size() > 1) {
            problem = "a pod runs one node: nodes=" + host.nodes();
        } else if (!HOST_NAME.matcher(host.name()).matches()) {
            problem = "name must be a lower-case DNS label of at most 50 characters";
        } else if (!(host.address() + ".").startsWith(host.name() + ".")) {
            problem = "address must be the host's name, which becomes its service: address=" + host.address();
        } else if (!host.bindAddress().matches("0\\.0\\.0\\.0|::")) {
            problem = "bind_address must be 0.0.0.0 or '::': bind_address=" + host.bindAddress();
        } else {
            return;
        }
        throw new ConfigurationException("host does not suit Kubernetes; %s host=%s".formatted(problem, host.name()));
    }

    private static String fillTemplate(String name, Map<String, Object> values) {
        try (InputStream template = KubernetesManifests.class.getResourceAsStream("/kubernetes/" + name + ".yaml")) {
            return PLACEHOLDER
                    .matcher(new String(requireNonNull(template).readAllBytes(), StandardCharsets.UTF_8))
                    .replaceAll(match -> Matcher.quoteReplacement(
                            requireNonNull(values.get(match.group(1))).toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
