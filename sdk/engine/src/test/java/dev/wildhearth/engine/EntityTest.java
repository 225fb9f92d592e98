package dev.wildhearth.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.EntityRule;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Interceptor;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.api.WorldChange.EntityChange;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.awt.geom.Line2D;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntityTest {
    private static final int ACTION_ID = 2000;
    private static final int CART = 1;
    private static final int MOB = 2;
    private static final ItemStack STONE = ItemStack.of(NaturalBlocks.STONE, 5);
    private static final ContainerSpec CHEST = new ContainerSpec(4, 64, ContainerSpec.NO_OWNER);

    /** Half a block before the border at x = 32. */
    private static final EntityPosition START = EntityPosition.ofBlocks(31.5, 200, 40.5);

    private static final BlockPosition HINT = START.toBlockPosition();
    private static final Actor PLAYER = new Actor(1, HINT, List.of());

    private final List<WorldChange> changes = new ArrayList<>();
    private Consumer<ActionTransaction> action = _ -> {};
    private EntityRule mobRule = (_, _) -> {};
    private Interceptor interceptor = (newChanges, _) -> changes.addAll(newChanges);

    private final GamePlugin plugin = registry -> {
        registry.addAction(ACTION_ID, new Rule<byte[], ActionTransaction>() {
            @Override
            public byte[] decodePayload(byte[] payload) {
                return payload;
            }

            @Override
            public void apply(byte[] payload, ActionTransaction transaction) {
                action.accept(transaction);
            }
        });
        registry.addEntityRule(2001, MOB, 10, 24, (entity, transaction) -> mobRule.stepEntity(entity, transaction));
        registry.addInterceptor(
                2002, (newChanges, transaction) -> interceptor.interceptChanges(newChanges, transaction));
    };

    private TestWorld world = new TestWorld(plugin);

    @Test
    void crossesEachBorderOnceWithItsItemsAndData() {
        long cartId = spawnCart(cart -> cart.moveTo(START.addBlocks(40, 0, 0), 10));
        assertThat(world.advanceTicks(200)).containsExactly(Outcome.SAVED, Outcome.SAVED, Outcome.SAVED);
        assertThat(world.listEntities()).hasSize(1);
        assertThat(world.getEntityPosition(cartId)).isEqualTo(START.addBlocks(40, 0, 0));
        assertThat(world.<ItemStack>queryEntity(
                        cartId, cart -> cart.getContainer().getSlot(2)))
                .isEqualTo(STONE);
        assertThat(world.<byte[]>queryEntity(cartId, cart -> cart.getData().getValue("name")))
                .containsExactly(7);
    }

    @Test
    void acceptsDepositsIntoAMovingCartWithAnOutdatedHint() {
        long cartId = spawnCart(cart -> cart.moveTo(START.addBlocks(80, 0, 0), 10));
        world.giveItems(1, STONE.withCount(40));
        for (int count = 0; count < 40; count++) {
            world.advanceTicks(4);
            action = transaction -> transaction
                    .getActorInventory()
                    .moveItems(STONE.withCount(1), transaction.openContainer(transaction.getEntity(cartId, HINT)));
            var follower = new Actor(1, world.getEntityPosition(cartId).toBlockPosition(), List.of());
            assertThat(world.runAction(follower, ACTION_ID, new byte[0])).isEqualTo(Outcome.SAVED);
        }
        assertThat(world.<Long>queryEntity(cartId, cart -> cart.getContainer().countItems(STONE)))
                .isEqualTo(45);
        assertThat(runAction(action).reason()).startsWith("out of reach");
    }

    @Test
    void forgetsAnOldDepartureAtTheChunksNextOne() {
        long cartId = spawnCart(cart -> cart.moveTo(START.addBlocks(1, 0, 0), 10));
        world.advanceTicks(190);
        spawnCart(cart -> cart.teleportTo(START.addBlocks(1, 0, 0)));
        assertThat(world.<Boolean>query(
                        transaction -> transaction.findEntity(cartId, HINT).isPresent()))
                .isTrue();
        world.advanceTicks(20);
        spawnCart(cart -> cart.teleportTo(START.addBlocks(1, 0, 0)));
        assertThat(world.<Boolean>query(
                        transaction -> transaction.findEntity(cartId, HINT).isPresent()))
                .isFalse();
    }

    @Test
    void keepsItsAccessesValidAcrossTeleportsInOneEdit() {
        long cartId = spawnCart(cart -> {
            Inventory container = cart.getContainer();
            for (int index = 1; index <= 20; index++) {
                cart.teleportTo(START.addBlocks(16 * (index % 19), 0, 0));
            }
            container.setSlot(2, ItemStack.EMPTY);
            container.setSlot(0, STONE);
        });
        assertThat(world.listEntities()).hasSize(1);
        assertThat(world.getEntityPosition(cartId)).isEqualTo(START.addBlocks(16, 0, 0));
        assertThat(world.<ItemStack>queryEntity(
                        cartId, cart -> cart.getContainer().getSlot(0)))
                .isEqualTo(STONE);
    }

    @Test
    void rejectsTheLossOrDuplicationOfAnEntitysItems() {
        long cartId = spawnCart(_ -> {});
        assertThat(runAction(transaction -> transaction.removeEntity(cartId, HINT))
                        .reason())
                .startsWith("items are not conserved");
        assertThat(runAction(transaction -> {
                            Entity cart = transaction.getEntity(cartId, HINT);
                            Inventory container = cart.getContainer();
                            transaction.removeEntity(cart).forEach(transaction.getActorInventory()::addItems);
                            container.moveItems(STONE, transaction.getActorInventory());
                        })
                        .reason())
                .startsWith("entity was removed");
        Consumer<ActionTransaction> pickup = transaction ->
                transaction.removeEntity(cartId, HINT).forEach(transaction.getActorInventory()::addItems);
        assertThat(runAction(pickup)).isEqualTo(Outcome.SAVED);
        assertThat(runAction(pickup).reason()).startsWith("no entity");
        assertThat(world.countPlayerItems(1, NaturalBlocks.STONE)).isEqualTo(5);
    }

    @Test
    void rollsBackAMoveWhoseEditIsRejected() {
        long cartId = spawnCart(_ -> {});
        List<EntityState> entities = world.listEntities();
        runAction(transaction -> {
            transaction.getEntity(cartId, HINT).teleportTo(START.addBlocks(100, 0, 0));
            transaction.spawnEntity(MOB, START);
            throw new RejectionException("refused");
        });
        assertThat(world.listEntities()).isEqualTo(entities);
        assertThat(world.<ItemStack>queryEntity(
                        cartId, cart -> cart.getContainer().getSlot(2)))
                .isEqualTo(STONE);
    }

    @Test
    void savesNoMoveThatALimitHasInterruptedEvenIfTheRuleCatchesIt() {
        long mobId =
                world.query(transaction -> transaction.spawnEntity(MOB, START).getId());
        for (int remainingCount = 0; remainingCount < 12; remainingCount++) {
            int usedCount = Engine.MAX_ACCESS_COUNT - remainingCount - 4;
            runAction(transaction -> {
                Entity mob = transaction.getEntity(mobId, HINT);
                for (int count = 0; count < usedCount; count++) {
                    transaction.hasPlayer(1);
                }
                try {
                    mob.setMotion(Motion.ofRest(START.addBlocks(1, 0, 0)));
                } catch (RejectionException _) {
                    // The engine must refuse the commit.
                }
            });
            assertThat(world.listEntities()).hasSize(1);
        }
    }

    @Test
    void savesNoMoveThatExceedsTheSizeOfAnEditEvenIfTheRuleCatchesIt() {
        long mobId =
                world.query(transaction -> transaction.spawnEntity(MOB, START).getId());
        for (int remainingBytes = 0; remainingBytes < 300; remainingBytes += 20) {
            byte[] padding = new byte[(2 << 20) - 35 - remainingBytes / 2];
            runAction(transaction -> {
                Entity mob = transaction.getEntity(mobId, HINT);
                transaction.getPlayerData(1).setValue("a", padding);
                transaction.getPlayerData(1).setValue("a", padding);
                try {
                    mob.setMotion(Motion.ofRest(START.addBlocks(1, 0, 0)));
                } catch (RejectionException _) {
                    // The engine must refuse the commit.
                }
            });
            assertThat(world.listEntities()).hasSize(1);
        }
    }

    @Test
    void listsEntitiesByBoxAndByDistance() {
        List<Long> ids = Stream.of(0, 3, -2, 30)
                .map(offset -> world.<Long>query(transaction -> transaction
                        .spawnEntity(MOB, START.addBlocks(offset, 0, 0))
                        .getId()))
                .toList();
        assertThat(listIds(transaction -> transaction.listEntities(new BlockPosition(34, 200, 40), HINT)))
                .containsExactly(ids.get(0), ids.get(1));
        assertThat(listIds(transaction -> transaction.listEntitiesNear(START, 3)))
                .containsExactly(ids.get(0), ids.get(2), ids.get(1));
        assertThat(listIds(transaction -> transaction.listEntitiesNear(START, 60)))
                .hasSize(4);
        assertThat(runAction(transaction -> transaction.listEntities(HINT, new BlockPosition(9000, 0, 9000)))
                        .reason())
                .startsWith("too many resources");
    }

    @Test
    void stepsOncePerPeriodOnlyNearAPlayer() {
        var ticks = new ArrayList<Long>();
        mobRule = (_, transaction) -> ticks.add(transaction.getCurrentTick());
        world.update(transaction -> transaction.spawnEntity(MOB, START));
        world.setPlayerPosition(1, new BlockPosition(56, 200, 40));
        assertThat(world.advanceTicks(100)).isEmpty();
        world.setPlayerPosition(1, new BlockPosition(55, 200, 40));
        world.advanceTicks(1);
        assertThat(ticks).containsExactly(101L);
        world.advanceTicks(100);
        assertThat(ticks).hasSize(11);
        assertThat(world.listEntities().getFirst().lastStepTick())
                .as("no step was saved")
                .isZero();
        world.removePlayerPosition(1);
        assertThat(world.advanceTicks(100)).isEmpty();
    }

    @Test
    void chasesTheNearestPlayerAcrossABorder() {
        mobRule = (mob, transaction) -> mob.moveTo(
                EntityPosition.ofBlock(transaction
                        .listPlayersNear(mob.getBlockPosition(), 24)
                        .getFirst()
                        .position()),
                4);
        long mobId =
                world.query(transaction -> transaction.spawnEntity(MOB, START).getId());
        world.setPlayerPosition(1, new BlockPosition(19, 200, 40));
        world.setPlayerPosition(2, new BlockPosition(40, 200, 44));
        assertThat(world.advanceTicks(100)).containsOnly(Outcome.SAVED);
        assertThat(world.getEntityPosition(mobId)).isEqualTo(EntityPosition.ofBlocks(40.5, 200, 44.5));
        assertThat(world.<Boolean>query(
                        transaction -> transaction.findPlayerPosition(3).isPresent()))
                .isFalse();
    }

    @Test
    void refusesPositionsUnlessAPluginHasEnabledThem() {
        assertThatThrownBy(() -> new TestWorld().update(transaction -> transaction.listPlayersNear(HINT, 8)))
                .hasMessageContaining("enablePlayerPositions");
    }

    @Test
    void chargesTheOwnerUntilTheRemovalWhereverTheEntityGoes() {
        world = new TestWorld(Quotas.DEFAULTS.withEntities(2, 3), plugin);
        Consumer<ActionTransaction> spawn =
                transaction -> transaction.spawnEntity(CART, START).moveTo(START.addBlocks(5, 0, 0), 10);
        assertThat(List.of(runAction(spawn), runAction(spawn))).containsOnly(Outcome.SAVED);
        world.advanceTicks(20);
        assertThat(runAction(spawn).reason()).isEqualTo("quota exceeded: playerEntities=2");
        world.update(transaction ->
                transaction.removeEntity(world.listEntities().getFirst().id(), HINT));
        assertThat(runAction(spawn)).isEqualTo(Outcome.SAVED);
        Consumer<ActionTransaction> freeSpawn = transaction -> transaction.spawnEntity(CART, START, Entity.NO_OWNER);
        assertThat(List.of(runAction(freeSpawn), runAction(freeSpawn))).containsOnly(Outcome.SAVED);
        assertThat(runAction(freeSpawn).reason()).isEqualTo("quota exceeded: chunkEntities=3");
    }

    @Test
    void stopsAtTheBorderOfAFullChunk() {
        world = new TestWorld(Quotas.DEFAULTS.withEntities(9, 1), plugin);
        long lastId = 0;
        for (int count = 0; count < 5; count++) {
            lastId = spawnCart(cart -> cart.moveTo(START.addBlocks(5, 0, 0), 10));
            world.advanceTicks(20);
        }
        assertThat(world.getEntityPosition(lastId).toBlockPosition()).isEqualTo(HINT);
        assertThat(world.advanceTicks(20)).isEmpty();
    }

    @Test
    void enforcesTheLimitsOfAnEntity() {
        long cartId = spawnCart(_ -> {});
        Map<String, Consumer<Entity>> violations = Map.of(
                "maxBytes=256", cart -> cart.getData().setValue("client/a", new byte[233]),
                "maxBytes=16384", cart -> cart.getData().setValue("a", new byte[16 << 10]),
                "maxSlotCount=256", cart -> cart.getContainer().setSpec(new ContainerSpec(257, 64, 0)),
                "container exists", cart -> cart.createContainer(CHEST),
                "outside the world", cart -> cart.teleportTo(EntityPosition.ofBlocks(16_000_000, 0, 0)));
        violations.forEach((reason, violation) -> assertThat(
                        runAction(transaction -> violation.accept(transaction.getEntity(cartId, HINT)))
                                .reason())
                .contains(reason));
    }

    @Test
    void showsInterceptorsTheNetChangeInEachChunk() {
        long cartId = spawnCart(_ -> {});
        runAction(transaction -> {
            Entity cart = transaction.getEntity(cartId, HINT);
            cart.getContainer().moveItems(STONE.withCount(2), transaction.getActorInventory());
            cart.moveTo(START.addBlocks(1, 0, 0), 20);
            transaction.removeEntity(transaction.spawnEntity(MOB, START));
        });
        world.advanceTicks(1);
        runAction(transaction -> transaction.removeEntity(cartId, HINT).forEach(transaction::declareDestroyed));
        runAction(transaction -> transaction.spawnEntity(MOB, START));
        var target = new BlockPosition(32, 200, 40);
        List<ItemStack> rest = List.of(STONE.withCount(3));
        assertThat(changes)
                .containsExactlyInAnyOrder(
                        new EntityChange(
                                HINT,
                                cartId,
                                CART,
                                EntityChange.Kind.UPDATED,
                                true,
                                Set.of(),
                                List.of(),
                                List.of(STONE.withCount(2))),
                        new EntityChange(
                                target,
                                cartId,
                                CART,
                                EntityChange.Kind.ARRIVED,
                                false,
                                Set.of("name"),
                                rest,
                                List.of()),
                        new EntityChange(
                                HINT, cartId, CART, EntityChange.Kind.DEPARTED, false, Set.of("name"), List.of(), rest),
                        new EntityChange(
                                target,
                                cartId,
                                CART,
                                EntityChange.Kind.REMOVED,
                                false,
                                Set.of("name"),
                                List.of(),
                                rest),
                        new EntityChange(
                                HINT,
                                cartId + 2,
                                MOB,
                                EntityChange.Kind.SPAWNED,
                                false,
                                Set.of(),
                                List.of(),
                                List.of()));
    }

    @Test
    void stopsAtTheBorderIfAnInterceptorVetoesTheCrossing() {
        interceptor = (_, transaction) -> {
            throw new RejectionException("ruleId=" + transaction.getRuleId());
        };
        long cartId = spawnCart(cart -> cart.moveTo(START.addBlocks(5, 0, 0), 10));
        assertThat(world.advanceTicks(40)).extracting(Outcome::reason).containsExactly("ruleId=998");
        assertThat(world.getEntityPosition(cartId).toBlockPosition()).isEqualTo(HINT);
    }

    /** A backdated motion is as late as one whose worker has paused. The fastest paths cover 256 blocks in a tick. */
    @Test
    void crossesNoChunkWithoutItsInterceptor() {
        var random = new Random(1);
        int stopCount = 0;
        for (int count = 0; count < 200; count++) {
            world = new TestWorld(plugin);
            world.advanceTicks(1000);
            int wallChunkX = random.nextInt(2, 12);
            var arrivals = new ArrayList<>(List.of(START.getChunkId()));
            interceptor = (newChanges, _) -> newChanges.stream()
                    .filter(change -> ((EntityChange) change).kind() == EntityChange.Kind.ARRIVED)
                    .map(change -> change.position().getChunkId())
                    .forEach(chunkId -> {
                        if (chunkId.getChunkX() == wallChunkX) {
                            throw new RejectionException("closed");
                        }
                        arrivals.add(chunkId);
                    });
            var motion =
                    new Motion(START, world.<Long>query(Transaction::getCurrentTick) - random.nextInt(100), List.of());
            for (int index = random.nextInt(4); index >= 0; index--) {
                motion = motion.withSegmentTo(
                        EntityPosition.ofBlocks(random.nextDouble(256), 200, random.nextDouble(256)),
                        random.nextInt(1, random.nextBoolean() ? 4 : 80));
            }
            long cartId = spawnCart(_ -> {});
            Motion path = motion;
            if (!runAction(transaction -> transaction.getEntity(cartId, HINT).setMotion(path))
                    .equals(Outcome.SAVED)) {
                continue;
            }

            boolean isStopped = !world.advanceTicks(500).stream().allMatch(Outcome.SAVED::equals);

            for (int index = 1; index < arrivals.size(); index++) {
                assertThat(arrivals.get(index).getChunkX()
                                - arrivals.get(index - 1).getChunkX())
                        .isBetween(-1, 1);
                assertThat(arrivals.get(index).getChunkZ()
                                - arrivals.get(index - 1).getChunkZ())
                        .isBetween(-1, 1);
            }
            EntityPosition end = world.getEntityPosition(cartId);
            if (isStopped) {
                stopCount++;
                assertThat(end.toBlockPosition().x()).isEqualTo(16 * wallChunkX - 1);
                assertThat(computeDistanceFromPath(end, path)).isLessThan(1.5);
            } else {
                assertThat(end).isEqualTo(path.computeEnd());
                assertThat(end.getChunkId().getChunkX()).isLessThan(wallChunkX);
            }
        }
        assertThat(stopCount).isBetween(50, 190);
    }

    @Test
    void tellsNoBystanderWhereAnEntityWasTeleported() {
        long cartId = spawnCart(cart -> cart.teleportTo(EntityPosition.ofBlocks(3333, 64, 2777)));
        Consumer<ActionTransaction> opening =
                transaction -> transaction.openContainer(transaction.getEntity(cartId, HINT));

        assertThat(runAction(opening).reason()).isEqualTo("out of reach: position=" + HINT);
        world.advanceTicks(201);
        assertThat(runAction(opening).reason()).startsWith("no entity");
    }

    private static double computeDistanceFromPath(EntityPosition position, Motion path) {
        double distance = Double.MAX_VALUE;
        long tick = path.startTick();
        for (Motion.Segment segment : path.segments()) {
            EntityPosition start = path.computePosition(tick);
            tick += segment.durationTicks();
            EntityPosition end = path.computePosition(tick);
            distance = Math.min(
                    distance,
                    Line2D.ptSegDist(
                            (double) start.x(),
                            (double) start.z(),
                            (double) end.x(),
                            (double) end.z(),
                            (double) position.x(),
                            (double) position.z()));
        }
        return distance / EntityPosition.UNITS_PER_BLOCK;
    }

    private long spawnCart(Consumer<Entity> setup) {
        return world.query(transaction -> {
            Entity cart = transaction.spawnEntity(CART, START);
            cart.getData().setValue("name", new byte[] {7});
            transaction.declareCreated(STONE);
            cart.createContainer(CHEST).setSlot(2, STONE);
            setup.accept(cart);
            return cart.getId();
        });
    }

    private List<Long> listIds(Function<Transaction, List<Entity>> query) {
        return world.query(transaction ->
                query.apply(transaction).stream().map(Entity::getId).toList());
    }

    private Outcome runAction(Consumer<ActionTransaction> newAction) {
        action = newAction;
        return world.runAction(PLAYER, ACTION_ID, new byte[0]);
    }
}
