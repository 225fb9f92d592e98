package dev.wildhearth.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.world.NaturalBlocks;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The game and the checker's model are separate implementations of the actions, and must agree on random play. */
class GameAgreementTest {
    private static final int ACTION_COUNT = 4000;
    /** Most random arguments are rejected, and a rejection exercises no action model. */
    private static final int MAX_ATTEMPTS_PER_ACTION = 30;

    private static final List<Integer> BLOCK_TYPES = List.of(
            NaturalBlocks.STONE,
            Materials.CHEST,
            Materials.SHARED_CHEST,
            Materials.SHARED_CHEST,
            Materials.EXPLOSIVE,
            Materials.CONVEYOR);
    private static final List<String> RECIPES =
            List.of("planks", "bricks", "chest", "shared_chest", "iron_ingot", "explosive", "conveyor", "amulet");
    private static final List<ActionId> ACTION_IDS =
            List.copyOf(EnumSet.range(ActionId.PLACE_BLOCK, ActionId.GRANT_ITEMS_TO_PLAYER));

    private final Map<Long, Long> lastOfferIds = new HashMap<>();
    private final Set<ActionId> savedActions = EnumSet.noneOf(ActionId.class);
    private RandomGenerator random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void acceptsRandomPlayFromNewWorld(long seed, @TempDir Path directory) {
        random = new SplittableRandom(seed);
        var run = new EngineRun(directory);
        playActions(run);

        CheckResult checkResult = run.verifyRun();

        assertThat(checkResult.violations()).isEmpty();
        assertThat(savedActions).containsAll(ACTION_IDS);
        assertThat(checkResult.statistics().get("machine_step_count")).isPositive();
    }

    @Test
    void acceptsRandomPlayFromInitialExport(@TempDir Path directory) {
        random = new SplittableRandom(6);
        var run = new EngineRun(directory);
        playActions(run);
        run.startNewRun();
        playActions(run);

        CheckResult checkResult = run.verifyRun();

        assertThat(checkResult.violations()).isEmpty();
        assertThat(checkResult.statistics().get("saved_edit_count")).isPositive();
    }

    private void playActions(EngineRun run) {
        for (int actionIndex = 0; actionIndex < ACTION_COUNT; actionIndex++) {
            long playerId = random.nextInt(1, 3);
            ActionId actionId = random.nextInt(3) == 0 ? ActionId.PLACE_BLOCK : selectElement(ACTION_IDS);
            // Installed blocks are permanent, so frequent installations would leave no space for other actions.
            if ((actionId == ActionId.INSTALL_CONTAINER || actionId == ActionId.INSTALL_MACHINE)
                    && random.nextInt(25) > 0) {
                run.stepMachines();
                continue;
            }
            EditResult result;
            int attemptCount = 0;
            do {
                result = run.runAction(playerId, createAction(actionId, playerId, 3 - playerId));
            } while (!result.isSaved() && ++attemptCount < MAX_ATTEMPTS_PER_ACTION);
            if (result.isSaved()) {
                savedActions.add(actionId);
            }
            if (actionId == ActionId.OFFER_TRADE) {
                lastOfferIds.put(playerId, result.sequenceNumber());
            }
        }
    }

    private Action createAction(ActionId actionId, long playerId, long partnerId) {
        return switch (actionId) {
            case PLACE_BLOCK -> Actions.placeBlock(selectPosition(), selectElement(BLOCK_TYPES));
            case BREAK_BLOCK -> Actions.breakBlock(selectPosition());
            case EXCHANGE_ITEMS ->
                Actions.exchangeItems(selectPosition(), selectItems(), random.nextBoolean() ? null : selectItems());
            case TRANSFER_ITEMS -> Actions.transferItems(selectPosition(), selectPosition(), selectItems());
            case OFFER_TRADE ->
                Actions.offerTrade(partnerId, List.of(selectItems(), selectItems()), List.of(selectItems()));
            case ACCEPT_TRADE -> Actions.acceptTrade(partnerId, lastOfferIds.getOrDefault(partnerId, 0L));
            case CANCEL_TRADE -> Actions.cancelTrade(playerId, partnerId);
            case IGNITE_EXPLOSIVE -> Actions.igniteExplosive(selectPosition());
            case CRAFT_ITEMS -> Actions.craftItems(selectElement(RECIPES), random.nextInt(1, 3));
            case LINK_MACHINE -> Actions.linkMachine(selectPosition(), selectPositions(2), random.nextBoolean());
            case GRANT_ITEMS ->
                Actions.grantItems(
                        Stream.concat(IntStream.rangeClosed(1, Materials.PLANKS).boxed(), BLOCK_TYPES.stream())
                                .map(type -> Actions.createItems(type, 4))
                                .toList(),
                        256,
                        10_000);
            case GRANT_ITEMS_TO_PLAYER -> Actions.grantItemsToPlayer(partnerId, List.of(selectItems()), 0, 0);
            case INSTALL_CONTAINER ->
                Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(selectPosition())
                        .setSlotCount(6)
                        .setStackLimit(64)
                        .addItems(Actions.createItems(1, 100))
                        .setUniqueItemType(Materials.AMULET)
                        .setUniqueItemCount(random.nextInt(3))
                        .build());
            case INSTALL_MACHINE -> Actions.installMachine(createMachine());
            default -> Actions.triggerExplosion(selectPositions(2), random.nextInt(1, 6));
        };
    }

    private InstallMachine createMachine() {
        var machine = InstallMachine.newBuilder().setPosition(selectPosition()).setPeriodTicks(1);
        if (random.nextInt(4) == 0) {
            return machine.setProducer(InstallMachine.Producer.newBuilder().setCreatedPerStep(selectItems()))
                    .build();
        }
        return machine.setConveyor(InstallMachine.Conveyor.newBuilder()
                        .addAllContainers(selectPositions(random.nextInt(2, 9)))
                        .setIsRing(random.nextBoolean())
                        .setCreatedPerStep(Actions.createItems(2, random.nextInt(3))))
                .build();
    }

    /** Returns one of 36 underground positions around the corner of four chunks. */
    private Position selectPosition() {
        return Actions.createPosition(random.nextInt(13, 19), 100, random.nextInt(13, 19));
    }

    private List<Position> selectPositions(int count) {
        return Stream.generate(this::selectPosition).limit(count).toList();
    }

    private Items selectItems() {
        return Actions.createItems(random.nextInt(1, 3), random.nextInt(1, 4));
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
