package dev.wildhearth.checker;

import java.util.HashMap;
import java.util.List;

/** The erasure of a player, whose erase rules may change anything. It destroys items and creates none. */
final class ErasureModel {
    static final int RULE_ID = 996;

    private ErasureModel() {}

    static EditChanges explainErasure(List<Effect> effects) {
        var changes = new EditChanges(effects);
        var totals = new HashMap<Item, Long>();
        changes.getItems().forEach((holding, count) -> totals.merge(holding.item(), count, Long::sum));
        totals.forEach((item, total) -> {
            changes.getDefinedTotals().merge(item.type(), total, Long::sum);
            if (total > 0) {
                changes.reportMismatch("an erasure has created items: item=%s count=%d".formatted(item, total));
            }
        });
        changes.getItems().clear();
        ActionModel.expectPluginRule(GameDefinitions.FIRST_PLUGIN_RULE_ID, changes);
        return changes;
    }
}
