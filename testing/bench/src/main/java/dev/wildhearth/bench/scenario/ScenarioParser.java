package dev.wildhearth.bench.scenario;

import static dev.wildhearth.bench.scenario.ValueParser.parseNames;
import static dev.wildhearth.bench.scenario.ValueParser.parseQuantity;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.cluster.store.ChunkSizes;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.YamlParsers;
import dev.wildhearth.world.ResourceId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.YAMLException;

/** Reads and validates scenario files. */
final class ScenarioParser {
    private static final int SCHEMA_VERSION = 1;
    private static final int MAX_ALIAS_COUNT = 1000;

    private ScenarioParser() {}

    static Scenario parseText(String text, Size size) {
        var root = new Field("", parseYaml(text), size);
        Field schemaVersion = root.getChild("schema_version");
        schemaVersion.require(schemaVersion.readInt(1) == SCHEMA_VERSION, "must be " + SCHEMA_VERSION);
        Scenario.World world = parseWorld(root.getChild("world"));
        Map<String, Scenario.Region> regions =
                root.getChild("regions").readMap((name, field) -> parseRegion(name, field, world.sideChunks()));
        Set<String> groupNames =
                root.getChild("groups").readMap((_, field) -> field).keySet();
        List<String> phaseNames =
                root.getChild("phases").readList(phase -> phase.getChild("name").readText());
        var behaviourParser = new BehaviourParser(regions.keySet(), groupNames, phaseNames);
        List<Phase> phases = behaviourParser.parsePhases(root.getChild("phases"));
        Map<String, MachineSet> machineSets =
                root.getChild("machines").readMap((name, field) -> parseMachineSet(name, field, regions.keySet()));
        List<String> reportingGroups = Stream.concat(groupNames.stream(), machineSets.keySet().stream())
                .toList();
        Plugin plugin = new PluginParser(groupNames).parsePlugin(root.getChild("plugin"));
        Field criteria = root.getChild("pass_criteria");
        Field invariants = criteria.getChild("invariants");
        invariants.require(!invariants.isPresent() || invariants.readText().equals("all"), "must be all");
        var scenario = new Scenario(
                root.getChild("name").readText(),
                root.getChild("description")
                        .readOptional(Field::readText)
                        .orElse("")
                        .strip(),
                root.getChild("seed").readLong(1),
                size,
                parseDeployment(root.getChild("deployment"), root.getChild("resources")),
                world,
                regions,
                root.getChild("groups").readMap(behaviourParser::parseGroup),
                List.copyOf(machineSets.values()),
                plugin,
                phases,
                new FaultParser(phases).parseFaults(root.getChild("faults")),
                criteria
                        .getChild("limits")
                        .readList(field ->
                                field.readOptional(limit -> parseLimit(limit, phaseNames, reportingGroups, plugin)))
                        .stream()
                        .flatMap(Optional::stream)
                        .filter(limit -> limit.min().isPresent() || limit.max().isPresent())
                        .toList(),
                criteria.getChild("reported_metrics").readList(ScenarioParser::parseMetric));
        root.getChild("plugin")
                .require(
                        plugin.driverClass().isPresent()
                                || scenario.listActions().stream()
                                        .noneMatch(action -> action.type() == Action.Type.PLUGIN),
                        "must have bot_class, because an action has the type plugin");
        root.rejectUnknownFields();
        return scenario;
    }

    /** Uses SnakeYAML directly, because Jackson's YAML parser resolves neither aliases nor merge keys. */
    private static JsonNode parseYaml(String text) {
        var options = new LoaderOptions();
        options.setAllowDuplicateKeys(false);
        options.setMaxAliasesForCollections(MAX_ALIAS_COUNT);
        try {
            return new ObjectMapper()
                    .valueToTree(YamlParsers.createParser(options).load(text));
        } catch (YAMLException exception) {
            throw new ConfigurationException("invalid YAML: " + exception.getMessage(), exception);
        }
    }

    private static Scenario.Deployment parseDeployment(Field field, Field resources) {
        return new Scenario.Deployment(
                field.getChild("gateway_count").readInt(1, 2),
                field.getChild("worker_count").readInt(1, 3),
                field.getChild("zone_count").readInt(1, 3),
                field.getChild("bot_machine_count").readInt(1, 1),
                field.getChild("inter_zone_round_trip_ms").readNonNegative(0),
                field.getChild("total_core_limit").readOptional(limit -> limit.readInt(1)),
                field.getChild("server_core_limit").readOptional(limit -> limit.readInt(1)),
                resources.getChild("server_memory_limit_gib").readOptional(Field::readPositive));
    }

    private static Scenario.World parseWorld(Field field) {
        Field side = field.getChild("side_chunks");
        side.require(side.readInt(1) <= ResourceId.MAX_SIDE_CHUNKS, "must be at most " + ResourceId.MAX_SIDE_CHUNKS);
        Field itemTypeCount = field.getChild("item_type_count");
        itemTypeCount.require(
                itemTypeCount.readInt(1, 1) <= Scenario.World.MAX_ITEM_TYPE_COUNT,
                "must be at most " + Scenario.World.MAX_ITEM_TYPE_COUNT);
        Field cacheState = field.getChild("initial_cache_state");
        return new Scenario.World(
                side.readInt(1),
                field.getChild("chunk_bytes")
                        .readOptional(ValueParser::parseChunkSizes)
                        .orElse(ChunkSizes.ofConstant(0)),
                field.getChild("stored_as")
                        .readOptional(storedAs -> storedAs.readName(List.of("generated", "edited"))
                                .equals("edited"))
                        .orElse(false),
                cacheState.isPresent()
                        && cacheState.readName(List.of("warm", "cold")).equals("cold"),
                parseQuantity(field.getChild("initial_items_per_player"), 1500),
                itemTypeCount.readInt(1, 64));
    }

    private static Scenario.Region parseRegion(String name, Field field, int sideChunks) {
        Field sizeField = field.getChild("size_chunks");
        List<Integer> size = sizeField.readList(length -> length.readInt(1));
        sizeField.require(
                size.size() == 2 && Collections.max(size) <= sideChunks,
                "must be [width, depth], each at most side_chunks=" + sideChunks);
        Field center = field.getChild("center");
        boolean isUniform =
                !center.isPresent() || (center.isText() && center.readText().equals("uniform"));
        long maxInstanceCount = isUniform ? (long) (sideChunks / size.getFirst()) * (sideChunks / size.getLast()) : 1;
        Field instanceCount = field.getChild("instance_count");
        instanceCount.require(
                instanceCount.readInt(1, 1) <= maxInstanceCount,
                "must be at most %d for this center and size_chunks".formatted(maxInstanceCount));
        Field containers = field.getChild("containers");
        return new Scenario.Region(
                name,
                isUniform ? Optional.empty() : Optional.of(ValueParser.parsePoint(center)),
                size.getFirst(),
                size.getLast(),
                instanceCount.readInt(1, 1),
                field.getChild("chunk_bytes").readOptional(ValueParser::parseChunkSizes),
                new Scenario.Containers(
                        parseQuantity(containers.getChild("count"), 0),
                        parseQuantity(containers.getChild("initial_items"), 0),
                        parseQuantity(containers.getChild("unique_item_count"), 0)));
    }

    private static MachineSet parseMachineSet(String name, Field field, Set<String> regionNames) {
        MachineSet.Topology topology = field.getChild("topology").readEnum(MachineSet.Topology.class);
        return new MachineSet(
                name,
                field.getChild("count").readInt(0),
                field.getChild("region").readName(regionNames),
                topology,
                parseQuantity(field.getChild("chunk_count"), topology == MachineSet.Topology.ONE_PER_CHUNK ? 1 : 2),
                parseQuantity(field.getChild("period_ticks")),
                field.getChild("synchronized").readBoolean(false),
                field.getChild("chains_per_output").readInt(1, 1),
                field.getChild("reversed_pair_fraction").readFraction(),
                parseQuantity(field.getChild("items_created_per_step"), 0));
    }

    private static Limit parseLimit(Field field, List<String> phaseNames, List<String> groupNames, Plugin plugin) {
        List<String> actionNames = Stream.concat(
                        Action.listBuiltInNames().stream(),
                        plugin.rules().stream().map(Plugin.Rule::name))
                .toList();
        field.require(
                field.getChild("min").isDeclared() || field.getChild("max").isDeclared(), "must have min or max");
        return new Limit(
                parseMetric(field.getChild("metric")),
                field.getChild("min").readOptional(Field::readNumber),
                field.getChild("max").readOptional(Field::readNumber),
                parseNames(field.getChild("phases"), phaseNames),
                parseNames(field.getChild("groups"), groupNames),
                parseNames(field.getChild("actions"), actionNames),
                field.getChild("per").readList(dimension -> dimension.readEnum(Limit.Dimension.class)),
                field.getChild("exclude_after_fault_s").readNonNegative(0),
                field.getChild("during_faults").readBoolean(false),
                field.getChild("reference_phase").readOptional(phase -> phase.readName(phaseNames)));
    }

    private static Metric parseMetric(Field field) {
        return Metric.findByName(field.readName(
                        Metric.listAll().stream().map(Metric::getName).toList()))
                .orElseThrow();
    }
}
