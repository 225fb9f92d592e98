package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;

/** One immutable version of the cluster file. Hosts are validated on parsing, and each section when it is bound. */
public final class ClusterConfig implements Topology {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_PORT = 65_535;
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final String RETIRING_FIELD = "retiring_nodes";
    private static final List<String> LAYOUT_FIELDS = List.of("format_version", "base_port", "hosts", RETIRING_FIELD);
    private static final List<String> REQUIRED_HOST_FIELDS = List.of("name", "address", "zone");
    private static final HostConfig HOST_DEFAULTS =
            new HostConfig("required", "required", "", "", "required", List.of());

    private final Path file;
    private final SettingsBinder binder;
    private final int basePort;
    private final Map<String, HostConfig> hostsByName = new LinkedHashMap<>();
    private final SortedMap<NodeId, NodeConfig> nodes = new TreeMap<>();
    private final Map<Role, List<NodeId>> nodesByRole;
    private final SortedSet<NodeId> retiringNodes = new TreeSet<>();
    private final Map<String, Object> sections = new LinkedHashMap<>();

    private ClusterConfig(Path file, @Nullable Object document) {
        this.file = file;
        binder = new SettingsBinder(file);
        Map<?, ?> fields = binder.requireType("(top level)", document, Map.class, "a mapping");
        if (binder.requireType("format_version", fields.get("format_version"), Integer.class, "a version number")
                != FORMAT_VERSION) {
            throw binder.createError(
                    "format_version", "expected %d: value=%s".formatted(FORMAT_VERSION, fields.get("format_version")));
        }
        basePort = binder.requireType("base_port", fields.get("base_port"), Integer.class, "a port number");
        for (Object host : binder.requireType("hosts", fields.get("hosts"), List.class, "a list")) {
            addHost("hosts[" + hostsByName.size() + "]", host);
        }
        if (fields.get(RETIRING_FIELD) != null) {
            for (Object nodeId : binder.requireType(RETIRING_FIELD, fields.get(RETIRING_FIELD), List.class, "a list")) {
                addRetiringNode(String.valueOf(nodeId));
            }
        }
        nodesByRole =
                nodes.keySet().stream().collect(Collectors.groupingBy(NodeId::role, Collectors.toUnmodifiableList()));
        fields.forEach((name, value) -> {
            if (value != null && !LAYOUT_FIELDS.contains(String.valueOf(name))) {
                sections.put(String.valueOf(name), value);
            }
        });
    }

    /** Creates a configuration without sections. {@code file} is used in error messages. */
    public static ClusterConfig create(Path file, int basePort, List<HostConfig> hosts) {
        return new ClusterConfig(file, createDocument(basePort, hosts, List.of(), Map.of()));
    }

    public static ClusterConfig load(Path file) {
        try {
            long byteCount = Files.size(file);
            if (byteCount > MAX_FILE_BYTES) {
                throw new ConfigurationException("%s: is too large for a cluster file: bytes=%d max_bytes=%d"
                        .formatted(file, byteCount, MAX_FILE_BYTES));
            }
            return new ClusterConfig(file, parseYaml(TextFiles.readText(file)));
        } catch (NoSuchFileException e) {
            throw new ConfigurationException(file + ": no such file; `wildhearth cluster init` creates one", e);
        } catch (IOException e) {
            throw new ConfigurationException(
                    "%s: cannot be opened: user=%s cause=%s".formatted(file, System.getProperty("user.name"), e), e);
        } catch (YAMLException e) {
            throw new ConfigurationException("%s: cannot be read as YAML: %s".formatted(file, e.getMessage()), e);
        }
    }

    @Override
    public List<NodeId> getNodes(Role role) {
        return nodesByRole.getOrDefault(role, List.of());
    }

    @Override
    public boolean isRetiring(NodeId nodeId) {
        return retiringNodes.contains(nodeId);
    }

    /** Returns {@code world.instance_id}, or 0 before {@code cluster init} has set it. */
    public long getWorldInstanceId() {
        return sections.get("world") instanceof Map<?, ?> world && world.get("instance_id") instanceof Number instanceId
                ? instanceId.longValue()
                : 0;
    }

    @Override
    public Optional<String> findPlayerAddress(NodeId gateway) {
        return findNode(gateway).map(node -> node.getPlayerUri().getAuthority());
    }

    @Override
    public String getZone(NodeId nodeId) {
        return findNode(nodeId).map(node -> node.host().zone()).orElse("");
    }

    /** Returns the nodes of all roles in ascending order. */
    public List<NodeId> getAllNodes() {
        return List.copyOf(nodes.keySet());
    }

    public Optional<NodeConfig> findNode(NodeId nodeId) {
        return Optional.ofNullable(nodes.get(nodeId));
    }

    public NodeConfig getNode(NodeId nodeId) {
        return findNode(nodeId).orElseThrow(() -> binder.createError("hosts", "no host lists the node: id=" + nodeId));
    }

    public int getBasePort() {
        return basePort;
    }

    /**
     * Checks the addresses that {@code previousHosts} do not have. Parsing accepts an unused or a wildcard address, because
     * an existing cluster can run with one.
     */
    public void requireReachableAddresses(Collection<HostConfig> previousHosts) {
        requireReachableAddresses("address", HostConfig::address, previousHosts);
        requireReachableAddresses("player_address", HostConfig::playerAddress, previousHosts);
    }

    /** Returns the dotted paths of the sections' fields that {@code other} sets differently, in ascending order. */
    public List<String> listChangedFields(ClusterConfig other) {
        var fields = new TreeSet<String>();
        addChangedFields("", sections, other.sections, fields);
        return List.copyOf(fields);
    }

    public List<HostConfig> getHosts() {
        return List.copyOf(hostsByName.values());
    }

    public HostConfig getHost(String name) {
        HostConfig host = hostsByName.get(name);
        if (host == null) {
            throw binder.createError("hosts", "no such host: name=%s hosts=%s".formatted(name, hostsByName.keySet()));
        }
        return host;
    }

    /** Returns {@code defaults} with the fields of {@code section} replaced. */
    public <T extends Record> T getSettings(String section, T defaults) {
        return binder.bindSettings(section, sections.get(section), defaults);
    }

    /** Binds every section to the component of {@code defaults} that has its name. An unknown section is an error. */
    public <T extends Record> T getAllSettings(T defaults) {
        return binder.bindSettings("", sections, defaults);
    }

    /** Returns whether the file sets the field at {@code dottedPath}, such as {@code world.seed}. */
    public boolean hasField(String dottedPath) {
        Object value = sections;
        for (String name : dottedPath.split("\\.", -1)) {
            value = value instanceof Map<?, ?> fields ? fields.get(name) : null;
        }
        return value != null;
    }

    /** Returns a copy in which the field at {@code dottedPath}, such as {@code world.seed}, has a new value. */
    @SuppressWarnings("unchecked")
    public ClusterConfig withField(String dottedPath, String yamlValue) {
        var newSections = (Map<String, Object>) SettingsBinder.toYamlValue(sections);
        List<String> names = List.of(dottedPath.split("\\.", -1));
        Map<String, Object> fields = newSections;
        for (String name : names.subList(0, names.size() - 1)) {
            fields = binder.requireType(
                    name, fields.computeIfAbsent(name, _ -> new LinkedHashMap<>()), Map.class, "a mapping");
        }
        try {
            fields.put(names.getLast(), Objects.requireNonNullElse(parseYaml(yamlValue), ""));
        } catch (YAMLException _) {
            throw binder.createError(dottedPath, "expected YAML: value=" + yamlValue);
        }
        return new ClusterConfig(file, createDocument(basePort, hostsByName.values(), retiringNodes, newSections));
    }

    /** Returns a copy that has {@code host}, in place of any host with the same name. */
    public ClusterConfig withHost(HostConfig host) {
        var hosts = new LinkedHashMap<>(hostsByName);
        hosts.put(host.name(), host);
        List<NodeId> listedRetiringNodes = retiringNodes.stream()
                .filter(nodeId -> hosts.values().stream()
                        .anyMatch(other -> other.getNodeIds().contains(nodeId)))
                .toList();
        return new ClusterConfig(file, createDocument(basePort, hosts.values(), listedRetiringNodes, sections));
    }

    /** Returns a copy in which {@code nodeIds} are retiring too. */
    public ClusterConfig withRetiringNodes(Collection<NodeId> nodeIds) {
        var newRetiringNodes = new TreeSet<>(retiringNodes);
        newRetiringNodes.addAll(nodeIds);
        return new ClusterConfig(file, createDocument(basePort, hostsByName.values(), newRetiringNodes, sections));
    }

    /** Returns a copy in which {@code section} holds {@code settings}, a record or a map. */
    public ClusterConfig withSection(String section, Object settings) {
        var newSections = new LinkedHashMap<>(sections);
        newSections.put(section, SettingsBinder.toYamlValue(settings));
        return new ClusterConfig(file, createDocument(basePort, hostsByName.values(), retiringNodes, newSections));
    }

    public ClusterConfig withBasePort(int newBasePort) {
        return new ClusterConfig(file, createDocument(newBasePort, hostsByName.values(), retiringNodes, sections));
    }

    public String toYaml() {
        var options = new DumperOptions();
        options.setSplitLines(false);
        return new Yaml(options).dump(createDocument(basePort, hostsByName.values(), retiringNodes, sections));
    }

    private void requireReachableAddresses(
            String field, Function<HostConfig, String> getAddress, Collection<HostConfig> previousHosts) {
        Set<String> previousAddresses = previousHosts.stream().map(getAddress).collect(Collectors.toSet());
        List<HostConfig> hosts = getHosts();
        for (int index = 0; index < hosts.size(); index++) {
            String address = getAddress.apply(hosts.get(index));
            try {
                if (!address.isEmpty() && !previousAddresses.contains(address)) {
                    HostAddresses.requireReachable(field, address);
                }
            } catch (IllegalArgumentException e) {
                throw binder.createError("hosts[" + index + "]", e.getMessage());
            }
        }
    }

    private static void addChangedFields(
            String path, @Nullable Object value, @Nullable Object otherValue, Set<String> changedFields) {
        if (Objects.requireNonNullElse(value, Map.of()) instanceof Map<?, ?> fields
                && Objects.requireNonNullElse(otherValue, Map.of()) instanceof Map<?, ?> otherFields) {
            Stream.<Object>concat(fields.keySet().stream(), otherFields.keySet().stream())
                    .filter(Objects::nonNull)
                    .distinct()
                    .forEach(name -> addChangedFields(
                            (path.isEmpty() ? "" : path + ".") + name,
                            fields.get(name),
                            otherFields.get(name),
                            changedFields));
        } else if (!Objects.equals(value, otherValue)) {
            changedFields.add(path);
        }
    }

    private static @Nullable Object parseYaml(String text) {
        try {
            YamlExpansion.requireBoundedSize(text);
            return YamlParsers.createParser().load(text);
        } catch (IllegalArgumentException | ClassCastException | IndexOutOfBoundsException e) {
            // The library throws these for a value that does not fit its tag, such as `!!int x`.
            throw new YAMLException("a value does not have the form of its type: " + e.getMessage(), e);
        }
    }

    private void addHost(String field, Object value) {
        Map<?, ?> fields = binder.requireType(field, value, Map.class, "a mapping");
        if (!REQUIRED_HOST_FIELDS.stream().allMatch(fields::containsKey)) {
            throw binder.createError(field, "expected the fields %s: value=%s".formatted(REQUIRED_HOST_FIELDS, value));
        }
        HostConfig host = binder.bindSettings(field, value, HOST_DEFAULTS);
        if (hostsByName.putIfAbsent(host.name(), host) != null) {
            throw binder.createError(field + ".name", "duplicate host: value=" + host.name());
        }
        for (NodeId nodeId : host.getNodeIds()) {
            var node = new NodeConfig(nodeId, host, basePort);
            if (nodes.putIfAbsent(nodeId, node) != null) {
                throw binder.createError(field + ".nodes", "duplicate node: value=" + nodeId);
            }
            if (basePort < 1 || basePort > MAX_PORT || node.getPlayerPort() > MAX_PORT) {
                throw binder.createError(
                        "base_port",
                        "ports of %s must be from 1 to %d: value=%d".formatted(nodeId, MAX_PORT, basePort));
            }
        }
    }

    private void addRetiringNode(String value) {
        retiringNodes.add(nodes.keySet().stream()
                .filter(nodeId -> nodeId.toString().equals(value))
                .findFirst()
                .orElseThrow(
                        () -> binder.createError(RETIRING_FIELD, "expected a node that a host lists: value=" + value)));
    }

    private static Map<String, Object> createDocument(
            int basePort,
            Collection<HostConfig> hosts,
            Collection<NodeId> retiringNodes,
            Map<String, Object> sections) {
        var hostMappings = new ArrayList<Map<?, ?>>();
        for (HostConfig host : hosts) {
            var fields = (Map<?, ?>) SettingsBinder.toYamlValue(host);
            fields.values().removeIf(""::equals);
            hostMappings.add(fields);
        }
        var document = new LinkedHashMap<String, Object>();
        document.put("format_version", FORMAT_VERSION);
        document.put("base_port", basePort);
        document.put("hosts", hostMappings);
        if (!retiringNodes.isEmpty()) {
            document.put(
                    RETIRING_FIELD, retiringNodes.stream().map(NodeId::toString).toList());
        }
        document.putAll(sections);
        return document;
    }
}
