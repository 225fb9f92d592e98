package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.CUSTOMER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.PLAYER_IDS;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.RandomEconomy.Operation;
import dev.wildhearth.simulator.undo.RandomEconomy.State;
import dev.wildhearth.undo.UndoConfirmation;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.ChangeCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs overlapping and repeated commands on random histories. {@code -Dundo.propertySeedCount} sets how many. */
class UndoPropertyTest {
    /** After only these, a first undo of all of the thief's edits can always be complete. */
    private static final List<Operation> THEFTS = List.of(Operation.WITHDRAW, Operation.RECEIVE);

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld(SimulationSettings.DEFAULTS.withWorkerCount(1));

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commandsConserveValueAndTakeOnlyWhatWasReceived(long seed) {
        runHistory(seed, THEFTS, true);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void defaultCommandRevertsEveryEditAfterCommandsThatTakeFromBuyers(long seed) {
        runHistory(seed, THEFTS, true, false);
    }

    /** An uninvolved player loses at most the value that they received without paying, so no purchase makes them poorer. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void defaultCommandsLeaveNoBuyerPoorer(long seed) {
        runHistory(seed, List.of(Operation.WITHDRAW, Operation.TRADE, Operation.TRADE), false);
    }

    /** These seeds add no operation to the thefts. */
    @ParameterizedTest
    @MethodSource("listTheftSeeds")
    void defaultCommandsRevertTheftsWithoutConflicts(long seed) {
        runHistory(seed, THEFTS, false);
    }

    private void runHistory(long seed, List<Operation> commonOperations, boolean takesFromBuyers) {
        runHistory(seed, commonOperations, takesFromBuyers, takesFromBuyers);
    }

    private void runHistory(
            long seed, List<Operation> commonOperations, boolean takesFromBuyers, boolean lastCommandTakesFromBuyers) {
        var random = new SplittableRandom(seed);
        var economy = new RandomEconomy(world, random);
        var operations = new ArrayList<>(commonOperations);
        Stream.of(Operation.values()).filter(_ -> random.nextInt(6) < seed % 5).forEach(operations::add);
        State initialState = economy.readState();
        var positions = new ArrayList<Long>();
        for (int phase = 0; phase < 3; phase++) {
            positions.add(world.fetchLogPosition());
            IntStream.range(0, random.nextInt(5, 30)).forEach(_ -> economy.attemptEdit(operations));
        }
        State editedState = economy.readState();
        assertThat(editedState.getTotalValue()).isEqualTo(initialState.getTotalValue());

        int undoCount = random.nextInt(4);
        for (int index = 0; index < undoCount; index++) {
            UndoReport report = runCommand(
                    economy,
                    world.selectPlayer(THIEF_ID)
                            .withTakesFromBuyers(takesFromBuyers)
                            .withAfterPosition(positions.get(random.nextInt(3))));
            assertProvenanceHolds(economy, takesFromBuyers ? economy.model : economy.unpaidModel, editedState);
            if (index == 0 && operations.equals(THEFTS)) {
                assertThat(report.conflicts()).isEmpty();
            }
        }
        if (undoCount > 0 && random.nextBoolean()) {
            UndoSelection restore = random.nextBoolean()
                    ? world.selectChunk(createPosition(random.nextInt(32)))
                    : UndoSelection.ofResource(ResourceId.ofPlayer(HOLDER_ID));
            runCommand(economy, restore.withAfterPosition(positions.get(random.nextInt(3))));
        }

        UndoReport report = runCommand(
                economy,
                UndoSelection.ofPlayers(Stream.concat(PLAYER_IDS.stream(), Stream.of(ADMIN_ID))
                                .toList())
                        .withTakesFromBuyers(lastCommandTakesFromBuyers)
                        .withAfterPosition(positions.getFirst()));
        // An earlier command's partial reversal is final, and remains a conflict.
        if (undoCount == 0 || report.conflicts().isEmpty()) {
            assertThat(economy.readState())
                    .as("state after reverting every edit: report=%s", report)
                    .isEqualTo(initialState);
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(Long.getLong("undo.firstSeed", 1), Long.getLong("undo.propertySeedCount", 100));
    }

    static LongStream listTheftSeeds() {
        return listSeeds().filter(seed -> seed % 5 == 0);
    }

    private UndoReport runCommand(RandomEconomy economy, UndoSelection selection) {
        long totalValue = economy.readState().getTotalValue();
        UndoReport preview = world.operator.undo.previewEdits(selection, _ -> {});

        UndoReport report =
                world.operator.undo.revertConfirmedEdits(selection, UndoConfirmation.ofPreview(preview), _ -> {});

        State state = economy.readState();
        assertThat(state.getTotalValue()).as("total value").isEqualTo(totalValue);
        assertThat(state.unbackedCounts()).as("balances without gold").containsOnly(0L);
        assertThat(report)
                .usingRecursiveComparison()
                .ignoringFields("isPreview")
                .isEqualTo(preview);
        UndoReport repetition = world.operator.revertEdits(selection);
        assertThat(repetition.newChanges()).isEqualTo(ChangeCounts.ZERO);
        assertThat(repetition.newRecoveries()).isEmpty();
        assertThat(economy.readState()).as("state after a repetition").isEqualTo(state);
        return report;
    }

    private static void assertProvenanceHolds(RandomEconomy economy, ProvenanceModel model, State editedState) {
        State state = economy.readState();
        for (long playerId : List.of(OWNER_ID, HOLDER_ID, CUSTOMER_ID)) {
            assertThat(editedState.getValue(playerId) - state.getValue(playerId))
                    .as("lost value: playerId=%d", playerId)
                    .isLessThanOrEqualTo(RandomEconomy.sumValue(type -> model.getMaxLostCount(playerId, type)));
        }
        for (int itemType : RandomEconomy.ITEM_TYPES) {
            assertThat(state.getCount(THIEF_ID, itemType) - editedState.getCount(THIEF_ID, itemType))
                    .as("the thief's gain: itemType=%d", itemType)
                    .isLessThanOrEqualTo(economy.spentCounts.getOrDefault(itemType, 0));
        }
    }
}
