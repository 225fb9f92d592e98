package dev.wildhearth.bench.scenario;

import static dev.wildhearth.bench.scenario.ValueParser.parseQuantity;
import static dev.wildhearth.bench.scenario.ValueParser.parseSkew;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Parses the sections that say what players do: {@code groups} and {@code phases}. */
record BehaviourParser(Set<String> regionNames, Set<String> groupNames, List<String> phaseNames) {
    private static final int DEFAULT_VIEW_RADIUS_CHUNKS = 6;
    private static final int DEFAULT_BLOCKS_PER_CHUNK = 40;

    Group parseGroup(String name, Field field) {
        Field placement = field.getChild("placement");
        Field login = field.getChild("login");
        return new Group(
                name,
                field.getChild("player_count").readInt(0),
                new Group.Placement(
                        placement.getChild("region").readName(regionNames),
                        parseSkew(placement.getChild("instance_skew")),
                        parseSkew(placement.getChild("chunk_skew")),
                        placement.getChild("on_ground").readBoolean(false)),
                parseQuantity(field.getChild("view_radius_chunks"), DEFAULT_VIEW_RADIUS_CHUNKS),
                new Group.Login(
                        login.getChild("phase").readOptional(phase -> phase.readName(phaseNames)),
                        login.getChild("window_s").readNonNegative(0),
                        login.getChild("gateway_weights").readOptional(ValueParser::parseWeights)),
                field.getChild("movement").readOptional(this::parseMovement).orElseGet(Movement.Stationary::new),
                parseArrivals(field.getChild("arrivals")),
                parseActions(field.getChild("actions")),
                parseClient(field.getChild("client")),
                parseAbuse(field));
    }

    private static Optional<Group.Abuse> parseAbuse(Field group) {
        Field abuse = group.getChild("abuse");
        abuse.require(
                !abuse.isPresent() || !group.getChild("movement").isPresent(), "must not be combined with movement");
        return abuse.readOptional(field -> field.readEnum(Group.Abuse.class));
    }

    List<Phase> parsePhases(Field list) {
        var phases = new ArrayList<Phase>();
        for (Field field : list.readList(Function.identity())) {
            double durationSeconds = field.getChild("duration_s").readNonNegative();
            phases.add(new Phase(
                    field.getChild("name").readText(),
                    phases.isEmpty() ? 0 : phases.getLast().getEndSeconds(),
                    durationSeconds,
                    field.getChild("measured").readBoolean(true),
                    field.getChild("overrides").readMap(this::parseOverride),
                    field.getChild("teleports").readList(this::parseTeleport),
                    field.getChild("bursts").readList(burst -> parseBurst(burst, durationSeconds))));
        }
        list.require(
                phases.stream().anyMatch(phase -> phase.isMeasured() && phase.durationSeconds() > 0),
                "must contain a measured phase");
        list.require(new HashSet<>(phaseNames).size() == phases.size(), "must have distinct names");
        return phases;
    }

    private Phase.GroupOverride parseOverride(String groupName, Field field) {
        field.require(groupNames.contains(groupName), "must name one of " + groupNames);
        return new Phase.GroupOverride(
                field.getChild("rate_multiplier").readNonNegative(1),
                field.getChild("movement").readOptional(this::parseMovement),
                parseActions(field.getChild("actions")));
    }

    private Phase.Teleport parseTeleport(Field field) {
        return new Phase.Teleport(
                field.getChild("group").readName(groupNames),
                field.getChild("region").readName(regionNames),
                field.getChild("window_s").readNonNegative(0));
    }

    private Phase.Burst parseBurst(Field field, double phaseDurationSeconds) {
        Field offset = field.getChild("offset_s");
        offset.require(offset.readNonNegative(0) < phaseDurationSeconds, "must be less than the phase's duration_s");
        List<String> groups = ValueParser.parseNames(field.getChild("groups"), groupNames);
        return new Phase.Burst(
                offset.readNonNegative(0),
                field.getChild("window_ms").readNonNegative(0),
                groups.isEmpty() ? List.copyOf(groupNames) : groups,
                field.getChild("player_count").readInt(0, Integer.MAX_VALUE),
                parseAction(field.getChild("action")));
    }

    private Movement parseMovement(Field field) {
        String model = field.getChild("model")
                .readName(
                        List.of("stationary", "random_waypoint", "straight_line", "random_teleport", "follow_leader"));
        Supplier<Quantity> speed = () -> parseQuantity(field.getChild("speed_chunks_per_s"));
        return switch (model) {
            case "random_waypoint" -> new Movement.RandomWaypoint(speed.get());
            case "straight_line" ->
                new Movement.StraightLine(
                        speed.get(),
                        field.getChild("mean_turn_period_s")
                                .readOptional(Field::readPositive)
                                .orElse(Double.POSITIVE_INFINITY));
            case "random_teleport" ->
                new Movement.RandomTeleport(
                        parseRegionName(field), field.getChild("mean_period_s").readPositive());
            case "follow_leader" ->
                new Movement.FollowLeader(
                        speed.get(),
                        parseDestination(field.getChild("destination")),
                        field.getChild("spread_radius_chunks").readNonNegative(0));
            default -> new Movement.Stationary();
        };
    }

    private Movement.Destination parseDestination(Field field) {
        if (field.isMapping() || field.isText()) {
            return new Movement.RegionCenter((field.isText() ? field : field.getChild("region")).readName(regionNames));
        }
        return new Movement.Coordinates(ValueParser.parsePoint(field));
    }

    private static Group.Arrivals parseArrivals(Field field) {
        Group.ArrivalProcess process = field.isPresent()
                ? field.getChild("process").readEnum(Group.ArrivalProcess.class)
                : Group.ArrivalProcess.NONE;
        Field rate = field.getChild("edits_per_s");
        boolean isOnOff = process == Group.ArrivalProcess.ON_OFF;
        return new Group.Arrivals(
                process,
                process == Group.ArrivalProcess.NONE ? parseQuantity(rate, 0) : parseQuantity(rate),
                process == Group.ArrivalProcess.PERIODIC
                        && field.getChild("synchronized").readBoolean(false),
                isOnOff ? field.getChild("mean_on_s").readPositive() : 0,
                isOnOff ? field.getChild("mean_off_s").readNonNegative() : 0);
    }

    private List<Action> parseActions(Field field) {
        List<Action> actions = field.readList(this::parseAction);
        field.require(
                actions.isEmpty() || actions.stream().anyMatch(action -> action.weight() > 0),
                "must contain a positive weight");
        return actions;
    }

    private Action parseAction(Field field) {
        Action.Type type = field.getChild("type").readEnum(Action.Type.class);
        boolean isExplosion = type == Action.Type.EXPLOSION;
        return new Action(
                type,
                type == Action.Type.PLUGIN ? field.getChild("name").readText() : type.getName(),
                field.getChild("weight").readNonNegative(1),
                parseQuantity(field.getChild("item_count"), 1),
                parseSelector(field.getChild("source")),
                parseSelector(field.getChild("target")),
                isExplosion ? parseQuantity(field.getChild("chunk_count"), 1) : new Quantity.Constant(1),
                isExplosion
                        ? parseQuantity(field.getChild("blocks_per_chunk"), DEFAULT_BLOCKS_PER_CHUNK)
                        : new Quantity.Constant(1),
                type == Action.Type.TRADE
                        ? field.getChild("reciprocal_probability").readFraction()
                        : 0,
                type == Action.Type.TRADE
                        ? parseQuantity(field.getChild("accept_delay_s"), 0)
                        : new Quantity.Constant(0));
    }

    private Action.Selector parseSelector(Field field) {
        var selector = new Action.Selector(
                parseRegionName(field),
                field.getChild("group").readOptional(group -> group.readName(groupNames)),
                parseSkew(field.getChild("skew")),
                field.getChild("min_distance_chunks").readNonNegative(0),
                field.getChild("max_distance_chunks").readNonNegative(Double.POSITIVE_INFINITY),
                field.getChild("selection").readEnum(Action.Selection.RANDOM));
        field.require(
                selector.minDistanceChunks() <= selector.maxDistanceChunks(),
                "must have min_distance_chunks <= max_distance_chunks");
        return selector;
    }

    private Optional<String> parseRegionName(Field parent) {
        return parent.getChild("region").readOptional(region -> region.readName(regionNames));
    }

    private static Group.Client parseClient(Field field) {
        Field slowReader = field.getChild("slow_reader");
        double stallSeconds = slowReader.getChild("stall_s").readNonNegative(0);
        Field stallPeriod = slowReader.getChild("stall_period_s");
        return new Group.Client(
                parseQuantity(field.getChild("round_trip_ms"), 0),
                parseQuantity(field.getChild("downlink_bytes_per_s"), 0),
                field.getChild("mean_session_s").readNonNegative(0),
                field.getChild("half_open_disconnect_fraction").readFraction(),
                field.getChild("duplicate_send_probability").readFraction(),
                field.getChild("disconnect_before_ack_probability").readFraction(),
                field.getChild("conflicting_spend_probability").readFraction(),
                new Group.SlowReader(
                        slowReader.getChild("fraction").readFraction(),
                        slowReader.getChild("bytes_per_s").readNonNegative(0),
                        stallSeconds,
                        stallSeconds > 0 ? stallPeriod.readPositive() : stallPeriod.readNonNegative(0)));
    }
}
