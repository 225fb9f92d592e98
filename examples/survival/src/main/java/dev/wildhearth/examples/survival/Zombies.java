package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Mobs that wander, chase the nearest player, and drop a bone when they die. */
final class Zombies {
    static final int TYPE = 2;

    private static final String HEALTH_KEY = "client/health";
    private static final String NEXT_ATTACK_KEY = "survival/next_attack";
    private static final int PLAYER_DAMAGE = 5;
    private static final int PLAYER_COOLDOWN_TICKS = 10;
    private static final int ZOMBIE_DAMAGE = 4;
    private static final int SIGHT_BLOCKS = 12;
    private static final int BITE_BLOCKS = 2;
    private static final int WANDER_BLOCKS = 8;

    /** An older position is that of a player whose gateway has stalled, and who cannot flee. */
    private static final int MAX_POSITION_AGE_MILLIS = 1000;

    private Zombies() {}

    /** An administrator spawns a zombie with {@code health} at their own position. */
    static void spawnZombie(ActionTransaction transaction, int health) {
        transaction.requirePermission(Actor.ADMIN_PERMISSION);
        Entity zombie = transaction.spawnEntity(
                TYPE, EntityPosition.ofBlock(transaction.getActor().position()));
        zombie.getData().setValue(HEALTH_KEY, Payloads.encodeLong(health));
        transaction.setReply(Payloads.encodeLong(zombie.getId()));
    }

    /** Most steps find the zombie on its way, and so commit nothing. */
    static void stepZombie(Entity zombie, Transaction transaction) {
        BlockPosition position = zombie.getBlockPosition();
        Optional<PlayerPosition> victim = transaction.listPlayersNear(position, SIGHT_BLOCKS).stream()
                .filter(player -> player.ageMillis() <= MAX_POSITION_AGE_MILLIS)
                .findFirst();
        if (victim.isEmpty()) {
            wander(zombie, transaction);
            return;
        }
        BlockPosition target = victim.get().position();
        if (isWithinBite(position, target)) {
            Health.hurtPlayer(transaction, victim.get(), ZOMBIE_DAMAGE);
        } else if (!zombie.isMoving()
                || !isWithinBite(zombie.getMotion().computeEnd().toBlockPosition(), target)) {
            Walking.walk(transaction, zombie, target.x() - position.x(), target.z() - position.z(), 3);
        }
    }

    static void attackZombie(ActionTransaction transaction, Entity zombie, int unusedArgument) {
        CustomData attacker = transaction.getPlayerData(transaction.getActor().playerId());
        long tick = transaction.getCurrentTick();
        if (tick < Payloads.readLong(attacker, NEXT_ATTACK_KEY)) {
            throw new RejectionException("attack is too early");
        }
        attacker.setValue(NEXT_ATTACK_KEY, Payloads.encodeLong(tick + PLAYER_COOLDOWN_TICKS));
        long health = Payloads.readLong(zombie.getData(), HEALTH_KEY) - PLAYER_DAMAGE;
        if (health > 0) {
            zombie.getData().setValue(HEALTH_KEY, Payloads.encodeLong(health));
            return;
        }
        BlockPosition position = zombie.getBlockPosition();
        transaction.removeEntity(zombie);
        Drops.trySpawnDrop(transaction, position).ifPresent(drop -> {
            var loot = ItemStack.of(SurvivalPlugin.BONE, 1);
            transaction.declareCreated(loot);
            Drops.fillDrop(drop, List.of(loot));
        });
    }

    private static void wander(Entity zombie, Transaction transaction) {
        // A rule keeps no state, so its random numbers follow from the entity and the tick.
        var random = new SplittableRandom(zombie.getId() ^ transaction.getCurrentTick());
        if (!zombie.isMoving() && random.nextInt(4) == 0) {
            Walking.walk(
                    transaction,
                    zombie,
                    random.nextInt(-WANDER_BLOCKS, WANDER_BLOCKS + 1),
                    random.nextInt(-WANDER_BLOCKS, WANDER_BLOCKS + 1),
                    1.5);
        }
    }

    private static boolean isWithinBite(BlockPosition position, BlockPosition target) {
        return position.computeSquaredDistance(target) <= BITE_BLOCKS * BITE_BLOCKS;
    }
}
