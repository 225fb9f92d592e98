package dev.wildhearth.checker;

import dev.wildhearth.checker.EditChanges.DataKey;
import dev.wildhearth.checker.Effect.DataChange;
import dev.wildhearth.checker.QuotaData.Charge;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.protocol.game.ActionId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a built-in action must charge and refund. {@link QuotaCensus} finds a refund that no edit shows as missing. */
final class QuotaModel {
    private static final int UNLINKED_STEPS_PER_MINUTE = 5;
    private static final int LINKED_STEPS_PER_MINUTE = 150;

    private final SentEdit edit;
    private final EditChanges changes;

    /** The net change of each entry. */
    private final Map<DataKey, DataChange> data = new HashMap<>();

    private final Map<DataKey, Long> expectedIncreases = new LinkedHashMap<>();

    private QuotaModel(SentEdit edit, List<Effect> effects, EditChanges changes) {
        this.edit = edit;
        this.changes = changes;
        for (Effect effect : effects) {
            for (Effect.Change change : effect.changes()) {
                if (change instanceof DataChange entry) {
                    data.merge(
                            new DataKey(effect.resourceId(), entry.key()),
                            entry,
                            (first, last) -> new DataChange(first.key(), first.previousValue(), last.value()));
                }
            }
        }
    }

    static void expectCharges(SentEdit edit, List<Effect> effects, EditChanges changes) {
        var model = new QuotaModel(edit, effects, changes);
        effects.forEach(effect -> effect.changes().forEach(change -> model.addChange(effect.resourceId(), change)));
        model.expectedIncreases.forEach(model::expectIncrease);
    }

    private void addChange(long resourceId, Effect.Change change) {
        if (change instanceof Effect.MachineChange machine) {
            expectMachineCharge(resourceId, machine);
        } else if (change instanceof Effect.PrivateAccess access && access.removesContainer()) {
            expectedIncreases.merge(QuotaData.getContainerTotal(access.ownerId()), -1L, Long::sum);
        } else if (change instanceof Effect.BlockChange block
                && block.type() == GameDefinitions.CHEST
                && edit.actionId() == ActionId.PLACE_BLOCK_VALUE
                && edit.permissions().isOrdinary()) {
            expectedIncreases.merge(QuotaData.getContainerTotal(edit.playerId()), 1L, Long::sum);
        }
    }

    /** A machine keeps its charge while its rate is the same, and when an administrator changes it. */
    private void expectMachineCharge(long chunkId, Effect.MachineChange machine) {
        int stepsPerMinute = computeStepsPerMinute(machine.machine());
        if (machine.machine().isPresent()
                && (!edit.permissions().isOrdinary()
                        || stepsPerMinute == computeStepsPerMinute(machine.previousMachine()))) {
            return;
        }
        var key = new DataKey(chunkId, QuotaData.CHARGE_KEY_PREFIX + machine.index());
        DataChange change = takeChange(key);
        Charge previous = Charge.decodeValue(change.previousValue());
        Charge actual = Charge.decodeValue(change.value());
        Charge expected = machine.machine().isPresent() ? new Charge(edit.playerId(), stepsPerMinute) : Charge.NONE;
        if (!actual.equals(expected)) {
            changes.reportMismatch("charge differs: key=%s expected=%s actual=%s".formatted(key, expected, actual));
        }
        previous.listTotals(chunkId)
                .forEach(total -> expectedIncreases.merge(total, (long) -previous.stepsPerMinute(), Long::sum));
        expected.listTotals(chunkId).forEach(total -> expectedIncreases.merge(total, (long) stepsPerMinute, Long::sum));
    }

    /** A total stops at 0, because a container that was never charged is refunded too. */
    private void expectIncrease(DataKey key, long increase) {
        DataChange change = takeChange(key);
        long expectedTotal = Math.max(0, QuotaData.decodeTotal(change.previousValue()) + increase);
        long actualTotal = QuotaData.decodeTotal(change.value());
        if (actualTotal != expectedTotal) {
            changes.reportMismatch(
                    "quota total differs: key=%s expected=%d actual=%d".formatted(key, expectedTotal, actualTotal));
        }
    }

    /** An entry that the edit did not write counts as absent before and after it. */
    private DataChange takeChange(DataKey key) {
        changes.getData().remove(key);
        return data.getOrDefault(key, new DataChange(key.key(), new byte[0], new byte[0]));
    }

    private static int computeStepsPerMinute(Optional<MachineDefinition> conveyor) {
        return conveyor.map(machine ->
                        machine.containers().size() == 1 ? UNLINKED_STEPS_PER_MINUTE : LINKED_STEPS_PER_MINUTE)
                .orElse(0);
    }
}
