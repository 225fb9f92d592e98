package dev.wildhearth.bench.scenario;

import dev.wildhearth.runtime.Role;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;

/** Parses the {@code faults} section. */
record FaultParser(List<Phase> phases) {
    private static final String STORAGE = "storage";
    private static final Fault.Target ALL_NODES =
            new Fault.Target(Fault.SERVER_ROLES, Integer.MAX_VALUE, Fault.Selection.ALL);

    /** Returns the faults in order of their start times. */
    List<Fault> parseFaults(Field field) {
        List<Fault> faults = field.readList(this::parseFault).stream()
                .sorted(Comparator.comparingDouble(Fault::startSeconds))
                .toList();
        field.require(
                faults.isEmpty() || faults.getFirst().target().selection() != Fault.Selection.PREVIOUS_TARGET,
                "must not start with the selection previous_target");
        return faults;
    }

    private Fault parseFault(Field field) {
        List<String> phaseNames = phases.stream().map(Phase::name).toList();
        Phase phase = phases.get(phaseNames.indexOf(field.getChild("phase").readName(phaseNames)));
        Field offset = field.getChild("offset_s");
        double startSeconds = phase.startSeconds() + offset.readNonNegative(0);
        offset.require(startSeconds < phases.getLast().getEndSeconds(), "must be before the end of the last phase");
        Fault.Type type = field.getChild("type").readEnum(Fault.Type.class);
        boolean isPartition = type == Fault.Type.PARTITION;
        boolean isRollingRestart = type == Fault.Type.ROLLING_RESTART;
        boolean isUpgrade = type == Fault.Type.UPGRADE;
        return new Fault(
                type,
                startSeconds,
                field.getChild("duration_s")
                        .readNonNegative(isRollingRestart || isUpgrade ? 0 : Double.POSITIVE_INFINITY),
                field.getChild("await_repair").readBoolean(false),
                isUpgrade ? ALL_NODES : parseTarget(field.getChild("target"), isRollingRestart),
                type == Fault.Type.DISK_CORRUPTION
                        ? field.getChild("damage").readEnum(Fault.Damage.class)
                        : Fault.Damage.FLIP_BYTES,
                switch (type) {
                    case SLOW_DISK -> field.getChild("fsync_delay_ms").readNonNegative();
                    case SLOW_NETWORK -> field.getChild("delay_ms").readNonNegative();
                    default -> 0;
                },
                type == Fault.Type.WALL_CLOCK_STEP ? field.getChild("step_ms").readNumber() : 0,
                isPartition ? field.getChild("direction").readEnum(Fault.Direction.BOTH) : Fault.Direction.BOTH,
                isPartition
                        ? field.getChild("peer_role")
                                .readOptional(FaultParser::parseRoles)
                                .orElse(Fault.SERVER_ROLES)
                        : Fault.SERVER_ROLES,
                isPartition && field.getChild("isolate_each").readBoolean(false),
                isRollingRestart ? field.getChild("batch_size").readInt(1, 1) : 1,
                isRollingRestart ? field.getChild("interval_s").readNonNegative(0) : 0,
                type == Fault.Type.CPU_THROTTLE
                        ? new Fault.DutyCycle(
                                field.getChild("running_ms").readPositive(),
                                field.getChild("stopped_ms").readNonNegative())
                        : Fault.DutyCycle.NONE);
    }

    private static Fault.Target parseTarget(Field field, boolean isRollingRestart) {
        field.require(field.isPresent(), "is required");
        var roles = new LinkedHashSet<Role>();
        field.getChild("role").readOptional(FaultParser::parseRoles).ifPresent(roles::addAll);
        field.getChild("roles").readList(FaultParser::parseRoles).forEach(roles::addAll);
        Field count = field.getChild("count");
        Fault.Selection selection = field.getChild("selection")
                .readEnum(isRollingRestart && !count.isPresent() ? Fault.Selection.ALL : Fault.Selection.RANDOM);
        int defaultCount = switch (selection) {
            case LEADER, HIGHEST_LOAD, RANDOM -> 1;
            case ALL, PREVIOUS_TARGET, RANDOM_ZONE, ZONE_OF_LOCK_LEADER, STORES_OF_PARTITION -> Integer.MAX_VALUE;
        };
        field.require(!roles.isEmpty() || defaultCount > 1, "must have role or roles");
        return new Fault.Target(
                roles.isEmpty() ? Fault.SERVER_ROLES : List.copyOf(roles), count.readInt(0, defaultCount), selection);
    }

    private static List<Role> parseRoles(Field field) {
        String name = field.readName(Stream.concat(Fault.SERVER_ROLES.stream().map(Role::toString), Stream.of(STORAGE))
                .toList());
        return Names.findConstant(Role.class, name).map(List::of).orElse(List.of(Role.COMMITLOG, Role.CHUNKSTORE));
    }
}
