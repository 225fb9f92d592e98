package dev.wildhearth.simulator.cluster;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.Action;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Entities that carry players' items back and forth over the borders at the world's center, where four areas meet.
 * Players find them by the id and position of an earlier reply, so their hints are outdated.
 */
public final class EntityPlugin implements GamePlugin, Rule<EntityPlugin.Command, ActionTransaction> {
    public static final int ACTION_ID = 9001;
    public static final int MOB_RULE_ID = 9002;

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

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(ACTION_ID, this);
        registry.addEntityRule(MOB_RULE_ID, MOB, 6, 48, this::stepMob);
    }

    /** Makes the mobs rest, so that the world stops changing. */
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

    private static Entity spawnCarrier(int type, SplittableRandom random, Transaction transaction) {
        Entity entity = transaction.spawnEntity(type, drawPosition(random, 4));
        entity.createContainer(new ContainerSpec(8, 64, ContainerSpec.NO_OWNER));
        entity.getData().setValue("client/color", new byte[] {(byte) random.nextInt()});
        entity.moveTo(drawPosition(random, 4), 8);
        return entity;
    }

    /** Wanders, counts its moves, and sometimes takes an item from a neighbor or a nearby player. */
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
