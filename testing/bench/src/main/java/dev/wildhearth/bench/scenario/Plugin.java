package dev.wildhearth.bench.scenario;

import dev.wildhearth.checker.format.HistoryRecord.ItemLimit;
import java.util.List;
import java.util.Optional;

/** The {@code plugin} section: the class that chooses a plug-in's actions, and what the run knows about its rules. */
public record Plugin(Optional<String> driverClass, List<Rule> rules, List<SetupStep> setupSteps) {
    /** Edits are reported under {@code name}. The limits apply to each run of the rule. */
    public record Rule(String name, int id, List<ItemLimit> creationLimits, List<ItemLimit> destructionLimits) {}

    /** {@code count} edits of an administrator, in the region instances of the players of {@code group} in turn. */
    public record SetupStep(String name, int count, String group) {}

    /** Returns the name under which the edits with {@code actionId} are reported. */
    public String getActionName(int actionId) {
        for (Rule rule : rules) {
            if (rule.id() == actionId) {
                return rule.name();
            }
        }
        return Action.Type.PLUGIN.getName();
    }
}
