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
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Mobs that wander around their home, and chase a player who comes near it. After a bite, a zombie withdraws for a while.
 * A killed one drops a bone, and another rises at its home, so their number and distribution stay the same.
 */
final class Zombies {
    static final int TYPE = 2;
    static final int PLAYER_COOLDOWN_TICKS = 10;
    static final int CALM_TICKS = 200;

    private static final String HEALTH_KEY = "client/health";
    private static final String HOME_KEY = "home";
    private static final String CALM_UNTIL_KEY = "calm_until";
    private static final String NEXT_ATTACK_KEY = "survival/next_attack";
    private static final int PLAYER_DAMAGE = 5;
    private static final int ZOMBIE_DAMAGE = 2;
    private static final int SIGHT_BLOCKS = 12;
    private static final int TERRITORY_BLOCKS = 16;
    private static final int BITE_BLOCKS = 2;
    private static final int WANDER_BLOCKS = 8;

    /** An older position is that of a player whose gateway has stalled, and who cannot flee. */
    private static final int MAX_POSITION_AGE_MILLIS = 1000;

    /** Where a zombie was spawned, and with what health. */
    private record Home(BlockPosition position, int health) {
        static Home readFrom(Entity zombie) {
            ByteBuffer value = ByteBuffer.wrap(zombie.getData().getValue(HOME_KEY));
            return new Home(new BlockPosition(value.getInt(), value.getInt(), value.getInt()), value.getInt());
        }

        Entity spawnZombie(Transaction transaction) {
            Entity zombie = transaction.spawnEntity(TYPE, EntityPosition.ofBlock(position), Entity.NO_OWNER);
            ByteBuffer value = ByteBuffer.allocate(4 * Integer.BYTES)
                    .putInt(position.x())
                    .putInt(position.y())
                    .putInt(position.z())
                    .putInt(health);
            zombie.getData().setValue(HOME_KEY, value.array());
            zombie.getData().setValue(HEALTH_KEY, Payloads.encodeLong(health));
            return zombie;
        }
    }

    private Zombies() {}

    /** An administrator spawns a zombie with {@code health} at their own position. */
    static void spawnZombie(ActionTransaction transaction, int health) {
        transaction.requirePermission(Actor.ADMIN_PERMISSION);
        Entity zombie = new Home(transaction.getActor().position(), health).spawnZombie(transaction);
        transaction.setReply(Payloads.encodeLong(zombie.getId()));
    }

    /** Most steps find the zombie on its way, and so commit nothing. */
    static void stepZombie(Entity zombie, Transaction transaction) {
        BlockPosition position = zombie.getBlockPosition();
        Optional<PlayerPosition> victim = findVictim(zombie, position, transaction);
        if (victim.isEmpty()) {
            // A rule keeps no state, so its random numbers follow from the entity and the tick.
            var random = new SplittableRandom(zombie.getId() ^ transaction.getCurrentTick());
            if (!zombie.isMoving() && random.nextInt(4) == 0) {
                wander(zombie, random, transaction);
            }
            return;
        }
        BlockPosition target = victim.get().position();
        if (isWithin(position, target, BITE_BLOCKS)) {
            if (Health.tryHurtPlayer(transaction, victim.get(), ZOMBIE_DAMAGE)) {
                calmZombie(zombie, transaction);
            }
        } else if (!zombie.isMoving()
                || !isWithin(zombie.getMotion().computeEnd().toBlockPosition(), target, BITE_BLOCKS)) {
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
        Home home = Home.readFrom(zombie);
        transaction.removeEntity(zombie);
        Drops.trySpawnDrop(transaction, position).ifPresent(drop -> {
            var loot = ItemStack.of(SurvivalPlugin.BONE, 1);
            transaction.declareCreated(loot);
            Drops.fillDrop(drop, List.of(loot));
        });
        try {
            calmZombie(home.spawnZombie(transaction), transaction);
        } catch (RejectionException _) {
            // A home that is full of entities must not make its zombie immortal.
        }
    }

    /** Most steps find no player, and then read no data. */
    private static Optional<PlayerPosition> findVictim(Entity zombie, BlockPosition position, Transaction transaction) {
        List<PlayerPosition> players = transaction.listPlayersNear(position, SIGHT_BLOCKS);
        if (players.isEmpty() || transaction.getCurrentTick() < Payloads.readLong(zombie.getData(), CALM_UNTIL_KEY)) {
            return Optional.empty();
        }
        BlockPosition home = Home.readFrom(zombie).position();
        return players.stream()
                .filter(player -> player.ageMillis() <= MAX_POSITION_AGE_MILLIS
                        && isWithin(home, player.position(), TERRITORY_BLOCKS))
                .findFirst();
    }

    private static void calmZombie(Entity zombie, Transaction transaction) {
        zombie.getData().setValue(CALM_UNTIL_KEY, Payloads.encodeLong(transaction.getCurrentTick() + CALM_TICKS));
    }

    private static void wander(Entity zombie, SplittableRandom random, Transaction transaction) {
        BlockPosition home = Home.readFrom(zombie).position();
        BlockPosition position = zombie.getBlockPosition();
        Walking.walk(
                transaction,
                zombie,
                home.x() - position.x() + random.nextInt(-WANDER_BLOCKS, WANDER_BLOCKS + 1),
                home.z() - position.z() + random.nextInt(-WANDER_BLOCKS, WANDER_BLOCKS + 1),
                1.5);
    }

    private static boolean isWithin(BlockPosition position, BlockPosition target, int distanceBlocks) {
        return position.computeSquaredDistance(target) <= (long) distanceBlocks * distanceBlocks;
    }
}
