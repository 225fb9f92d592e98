package dev.wildhearth.checker;

import dev.wildhearth.checker.format.HistoryRecord.ItemLimit;
import dev.wildhearth.checker.format.HistoryRecord.PluginRule;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The items that plug-ins' rules may create and destroy, as the run has declared them. Thread-safe. */
final class PluginModel {
    private final Map<Integer, PluginRule> rulesById = new ConcurrentHashMap<>();

    void registerRule(PluginRule rule) {
        rulesById.put(rule.ruleId(), rule);
    }

    /** Takes the creations and destructions out of {@code changes}, and reports those beyond the declaration of {@code ruleId}. */
    void expectDeclaredItems(int ruleId, EditChanges changes) {
        PluginRule rule = rulesById.get(ruleId);
        if (rule == null || changes.getItems().isEmpty()) {
            return;
        }
        var totalsByItem = new HashMap<Item, Long>();
        changes.getItems().forEach((holding, count) -> totalsByItem.merge(holding.item(), count, Long::sum));
        var createdCounts = new HashMap<Integer, Long>();
        var destroyedCounts = new HashMap<Integer, Long>();
        totalsByItem.forEach((item, total) -> {
            (total > 0 ? createdCounts : destroyedCounts).merge(item.type(), Math.abs(total), Long::sum);
            changes.getDefinedTotals().merge(item.type(), total, Long::sum);
        });
        changes.getItems().clear();
        checkCounts("created", createdCounts, rule.creationLimits(), changes);
        checkCounts("destroyed", destroyedCounts, rule.destructionLimits(), changes);
    }

    private static void checkCounts(
            String verb, Map<Integer, Long> counts, List<ItemLimit> limits, EditChanges changes) {
        counts.forEach((itemType, count) -> {
            int maxCount = limits.stream()
                    .filter(limit -> limit.itemType() == itemType || limit.itemType() == ItemLimit.ANY_ITEM_TYPE)
                    .max(Comparator.comparingInt(ItemLimit::itemType))
                    .map(ItemLimit::maxCount)
                    .orElse(0);
            if (count > maxCount) {
                changes.reportMismatch("rule has %s more items than declared: itemType=%d count=%d maxCount=%d"
                        .formatted(verb, itemType, count, maxCount));
            }
        });
    }
}
