package dev.wildhearth.checker;

import static dev.wildhearth.checker.RunFixture.INITIAL_STONE_COUNT;
import static dev.wildhearth.checker.RunFixture.INVENTORY;
import static dev.wildhearth.checker.RunFixture.PLAYER_ID;
import static dev.wildhearth.checker.RunFixture.STONE;
import static dev.wildhearth.checker.RunFixture.writeSlot;

import dev.wildhearth.checker.format.HistoryRecord.ItemLimit;
import dev.wildhearth.checker.format.HistoryRecord.PluginRule;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules run as spawn rules do: for a player, and without a sequence number. */
class PluginCheckTest {
    private static final int RULE_ID = 1500;

    private RunFixture run;

    @BeforeEach
    void declareRule(@TempDir Path directory) {
        run = new RunFixture(directory);
        run.history.add(new PluginRule(
                RULE_ID, List.of(new ItemLimit(STONE, 2)), List.of(new ItemLimit(ItemLimit.ANY_ITEM_TYPE, 3))));
    }

    @Test
    void acceptsDeclaredCreationAndDestruction() {
        commitStoneChange(RULE_ID, 2);
        commitStoneChange(RULE_ID, -1);

        run.assertValid();
    }

    @Test
    void reportsCreationAboveTheDeclaredCount() {
        commitStoneChange(RULE_ID, 3);

        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void reportsDestructionAboveTheDeclaredCount() {
        commitStoneChange(RULE_ID, -4);

        run.assertViolations(Invariant.ATOMICITY);
    }

    @Test
    void reportsCreationByAnUndeclaredRule() {
        commitStoneChange(RULE_ID + 1, 1);

        run.assertViolations(Invariant.ATOMICITY, Invariant.ITEM_CONSERVATION);
    }

    /** {@code difference} counts from the initial stock. */
    private void commitStoneChange(int ruleId, int difference) {
        run.commitWrites(PLAYER_ID, 0, ruleId, writeSlot(INVENTORY, STONE, INITIAL_STONE_COUNT + difference));
    }
}
