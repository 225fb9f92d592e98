package dev.wildhearth.bench.scenario;

import dev.wildhearth.checker.format.HistoryRecord.ItemLimit;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Parses the {@code plugin} section. */
record PluginParser(Set<String> groupNames) {
    private static final int FIRST_RULE_ID = 1000;

    Plugin parsePlugin(Field field) {
        Optional<String> driverClass = field.getChild("bot_class").readOptional(Field::readText);
        Field setup = field.getChild("setup");
        setup.require(!setup.isPresent() || driverClass.isPresent(), "requires plugin.bot_class");
        Field rulesField = field.getChild("rules");
        List<Plugin.Rule> rules =
                List.copyOf(rulesField.readMap(PluginParser::parseRule).values());
        rulesField.require(
                rules.stream().map(Plugin.Rule::id).distinct().count() == rules.size(), "must have distinct ids");
        return new Plugin(driverClass, rules, setup.readList(this::parseSetupStep));
    }

    private static Plugin.Rule parseRule(String name, Field field) {
        field.require(!Action.listBuiltInNames().contains(name), "must not have the name of a built-in action");
        return new Plugin.Rule(
                name,
                field.getChild("id").readInt(FIRST_RULE_ID),
                parseItemLimits(field.getChild("creates")),
                parseItemLimits(field.getChild("destroys")));
    }

    private static List<ItemLimit> parseItemLimits(Field field) {
        return List.copyOf(field.readMap((type, count) -> {
                    field.require(type.matches("any|[1-9]\\d{0,8}"), "must have item types or `any` as its keys");
                    return new ItemLimit(
                            type.equals("any") ? ItemLimit.ANY_ITEM_TYPE : Integer.parseInt(type), count.readInt(1));
                })
                .values());
    }

    private Plugin.SetupStep parseSetupStep(Field field) {
        return new Plugin.SetupStep(
                field.getChild("name").readText(),
                field.getChild("count").readInt(0),
                field.getChild("group").readName(groupNames));
    }
}
