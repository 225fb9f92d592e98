package dev.wildhearth.bench.scenario;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An interval of a run. Its times count from the start of the first phase. */
public record Phase(
        String name,
        double startSeconds,
        double durationSeconds,
        boolean isMeasured,
        Map<String, GroupOverride> overrides,
        List<Teleport> teleports,
        List<Burst> bursts) {
    /** Replaces a group's behaviour during the phase. Empty {@code actions} keep the group's own. */
    public record GroupOverride(double rateMultiplier, Optional<Movement> movement, List<Action> actions) {
        private static final GroupOverride NONE = new GroupOverride(1, Optional.empty(), List.of());
    }

    public record Teleport(String group, String region, double windowSeconds) {}

    /** One {@code action} by each of at most {@code playerCount} players of {@code groups}. */
    public record Burst(
            double offsetSeconds, double windowMillis, List<String> groups, int playerCount, Action action) {}

    public double getEndSeconds() {
        return startSeconds + durationSeconds;
    }

    public boolean contains(double timeSeconds) {
        return timeSeconds >= startSeconds && timeSeconds < getEndSeconds();
    }

    public List<Action> getActions(Group group) {
        List<Action> actions = getOverride(group).actions();
        return actions.isEmpty() ? group.actions() : actions;
    }

    public GroupOverride getOverride(Group group) {
        return overrides.getOrDefault(group.name(), GroupOverride.NONE);
    }
}
