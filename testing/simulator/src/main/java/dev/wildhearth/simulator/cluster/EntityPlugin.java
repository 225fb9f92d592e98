package dev.wildhearth.simulator.cluster;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.client.Action;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceDelta;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Entities that carry players' items back and forth over the borders at the world's center, where four areas meet.
 * Players find them by the id and position of an earlier reply, so their hints are outdated. Logins spawn entities, logouts
 * remove them, mobs teleport players, and an interceptor vetoes some crossings.
 */
public final class EntityPlugin implements Rule<EntityPlugin.Command, ActionTransaction> {
    public static final int ACTION_ID = 9001;
    public static final int MOB_RULE_ID = 9002;
    public static final int LOGIN_RULE_ID = 9003;
    public static final int LOGOUT_RULE_ID = 9004;

    /** The versions repeat after this many. A multiple of it has all rules. */
    public static final int VERSION_COUNT = 3;

    private static final int INTERCEPTOR_ID = 9005;
    private static final int MAX_LOGIN_ENTITY_COUNT = 4;

    private static final int CART = 1;
    private static final int MOB = 2;
    private static final int CENTER = SimulationSettings.WORLD_SIDE_CHUNKS * BlockPosition.CHUNK_SIDE / 2;
    private static final EntityPosition HOME = EntityPosition.ofBlocks(CENTER, 235, CENTER);
    private static final Codec<Command> COMMAND_CODEC = Codecs.derive(Command.class);
    private static final Codec<Target> TARGET_CODEC = Codecs.derive(Target.class);

    private boolean areMobsStopped;

    public enum Operation {
        SPAWN_CART,
        SPAWN_MOB,
        DEPOSIT,
        WITHDRAW,
        PUSH,
        TELEPORT,
        REMOVE,
        REMOVE_NEAREST
    }

    /** An entity, and where it was. Each saved edit replies with one. */
    public record Target(long entityId, BlockPosition hint) {
        public static final Target NONE = new Target(0, HOME.toBlockPosition());

        public static Target decodeReply(ByteString reply) {
            return TARGET_CODEC.decode(reply.toByteArray());
        }
    }

    public record Command(Operation operation, Target target, long seed) {
        public Action toAction(Position anchor) {
            return new Action(ACTION_ID, ByteString.copyFrom(COMMAND_CODEC.encode(this)), anchor);
        }
    }

    /** One version lacks the mobs' rule, and another has a different period and only the mobs' rule. */
    public GamePlugin createVersion(int versionNumber) {
        int variant = versionNumber % VERSION_COUNT;
        return registry -> {
            registry.addAction(ACTION_ID, this);
            if (variant != 1) {
                registry.addEntityRule(MOB_RULE_ID, MOB, variant == 0 ? 6 : 11, 48, this::stepMob);
            }
            if (variant != 2) {
                registry.addLoginRule(LOGIN_RULE_ID, this::spawnCompanion);
                registry.addLogoutRule(LOGOUT_RULE_ID, this::removeCompanion);
                registry.addInterceptor(INTERCEPTOR_ID, EntityPlugin::interceptChanges);
            }
        };
    }

    /** Makes the mobs rest, and logins and logouts change nothing, so that the world stops changing. */
    public void stopMobs() {
        areMobsStopped = true;
    }

    @Override
    public Command decodePayload(byte[] payload) {
        return COMMAND_CODEC.decode(payload);
    }

    @Override
    public void apply(Command command, ActionTransaction transaction) {
        var random = new SplittableRandom(command.seed());
        Inventory inventory = transaction.getActorInventory();
        Entity entity = switch (command.operation()) {
            case SPAWN_CART -> spawnCarrier(CART, random, transaction);
            case SPAWN_MOB -> spawnCarrier(MOB, random, transaction);
            case REMOVE_NEAREST ->
                transaction.listEntitiesNear(HOME, 12).stream()
                        .findFirst()
                        .orElseThrow(() -> new RejectionException("no entity is near"));
            default ->
                transaction.getEntity(
                        command.target().entityId(), command.target().hint());
        };
        switch (command.operation()) {
            case SPAWN_CART, SPAWN_MOB, DEPOSIT -> moveLastItem(inventory, entity.getContainer());
            case WITHDRAW -> moveLastItem(entity.getContainer(), inventory);
            case PUSH ->
                entity.followPath(
                        List.of(drawPosition(random, 40), drawPosition(random, 4), drawPosition(random, 40)), 80);
            case TELEPORT -> entity.teleportTo(drawPosition(random, 20));
            case REMOVE, REMOVE_NEAREST -> {}
        }
        transaction.setReply(TARGET_CODEC.encode(new Target(entity.getId(), entity.getBlockPosition())));
        if (command.operation() == Operation.REMOVE || command.operation() == Operation.REMOVE_NEAREST) {
            transaction.removeEntity(entity).forEach(inventory::addItems);
        }
    }

    private void spawnCompanion(ActionTransaction transaction) {
        if (!areMobsStopped && transaction.listEntitiesNear(HOME, 12).size() < MAX_LOGIN_ENTITY_COUNT) {
            Entity cart = spawnCarrier(CART, new SplittableRandom(transaction.getCurrentTick()), transaction);
            moveLastItem(transaction.getActorInventory(), cart.getContainer());
        }
    }

    private void removeCompanion(ActionTransaction transaction) {
        transaction.listEntitiesNear(HOME, 12).stream()
                .filter(entity -> !areMobsStopped
                        && entity.getOwnerId() == transaction.getActor().playerId())
                .findFirst()
                .ifPresent(
                        entity -> transaction.removeEntity(entity).forEach(transaction.getActorInventory()::addItems));
    }

    /** Vetoes every eighth crossing, and marks each entity that a player has filled or moved. */
    private static void interceptChanges(List<WorldChange> changes, InterceptorTransaction transaction) {
        for (WorldChange change : changes) {
            if (!(change instanceof WorldChange.EntityChange entity)
                    || entity.addedItems().isEmpty()) {
                continue;
            }
            if (transaction.getRuleId() == ACTION_ID) {
                transaction
                        .getEntity(entity.entityId(), entity.position())
                        .getData()
                        .setValue("filled", new byte[] {(byte) transaction.getCurrentTick()});
            } else if (transaction.getRuleId() == ResourceDelta.Cause.CROSSING_RULE_ID
                    && (entity.entityId() + transaction.getCurrentTick()) % 8 == 0) {
                throw new RejectionException("the border is closed");
            }
        }
    }

    private static Entity spawnCarrier(int type, SplittableRandom random, Transaction transaction) {
        Entity entity = transaction.spawnEntity(type, drawPosition(random, 4));
        entity.createContainer(new ContainerSpec(8, 64, ContainerSpec.NO_OWNER));
        entity.getData().setValue("client/color", new byte[] {(byte) random.nextInt()});
        entity.moveTo(drawPosition(random, 4), 8);
        return entity;
    }

    /** Wanders, counts its moves, and sometimes takes an item from a neighbor or a nearby player, or teleports that player. */
    private void stepMob(Entity mob, Transaction transaction) {
        var random = new SplittableRandom(mob.getId() ^ transaction.getCurrentTick());
        if (mob.isMoving() || areMobsStopped) {
            return;
        }
        mob.moveTo(drawPosition(random, 5), 10);
        mob.getData()
                .setValue("moved", Long.toString(transaction.getCurrentTick()).getBytes(StandardCharsets.UTF_8));
        switch (random.nextInt(4)) {
            case 0 ->
                transaction.listEntitiesNear(mob.getPosition(), 6).stream()
                        .filter(other -> !other.equals(mob))
                        .findFirst()
                        .ifPresent(other -> moveLastItem(other.getContainer(), mob.getContainer()));
            case 1 ->
                transaction.listPlayersNear(mob.getBlockPosition(), 24).stream()
                        .findFirst()
                        .ifPresent(player ->
                                moveLastItem(transaction.getInventory(player.playerId()), mob.getContainer()));
            case 2 ->
                transaction.listPlayersNear(mob.getBlockPosition(), 24).stream()
                        .filter(_ -> random.nextInt(16) == 0)
                        .findFirst()
                        .ifPresent(player -> transaction.teleportPlayer(player.playerId(), HOME.toBlockPosition()));
            default -> {}
        }
    }

    private static void moveLastItem(Inventory source, Inventory target) {
        if (source.getUsedSlotCount() > 0) {
            ItemStack item = source.getSlot(source.getUsedSlotCount() - 1).withCount(1);
            if (target.tryAddItems(item)) {
                source.removeItems(item);
            }
        }
    }

    private static EntityPosition drawPosition(SplittableRandom random, int radiusBlocks) {
        return HOME.addBlocks(
                random.nextDouble(-radiusBlocks, radiusBlocks), 0, random.nextDouble(-radiusBlocks, radiusBlocks));
    }
}
