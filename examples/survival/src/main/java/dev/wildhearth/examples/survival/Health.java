package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Entity;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** A player's health. Only rules change it, so a client cannot avoid damage. */
final class Health {
    static final int MAX_HEALTH = 20;

    /** The player receives the health after the last hit, and the tick from which it regenerates. */
    static final String HEALTH_KEY = "client/survival/health";

    private static final String PROTECTED_UNTIL_KEY = "client/survival/protected_until";
    private static final String HOME_KEY = "survival/home";
    private static final int REGENERATION_PERIOD_TICKS = 10;
    private static final int HIT_PROTECTION_TICKS = 20;

    /** Longer than the age of any position that rules use, so that nothing hurts a player at the place of the death. */
    private static final int RESPAWN_PROTECTION_TICKS = 100;

    private Health() {}

    /** The position of the first login under this plug-in becomes the player's home. */
    static void initializePlayer(ActionTransaction transaction) {
        CustomData data = transaction.getPlayerData(transaction.getActor().playerId());
        if (data.getValue(HOME_KEY).length == 0) {
            BlockPosition home = transaction.getActor().position();
            data.setValue(
                    HOME_KEY,
                    ByteBuffer.allocate(3 * Integer.BYTES)
                            .putInt(home.x())
                            .putInt(home.y())
                            .putInt(home.z())
                            .array());
            data.setValue(HEALTH_KEY, Payloads.encodeLong(MAX_HEALTH));
        }
    }

    /** A player who has been online since before the plug-in was deployed has no health yet, and takes no damage. */
    static boolean tryHurtPlayer(Transaction transaction, PlayerPosition player, int damage) {
        CustomData data = transaction.getPlayerData(player.playerId());
        long tick = transaction.getCurrentTick();
        long unprotectedTicks = tick - Payloads.readLong(data, PROTECTED_UNTIL_KEY);
        if (data.getValue(HOME_KEY).length == 0 || unprotectedTicks < 0) {
            return false;
        }
        // Computing the regeneration here saves a periodic edit of every player.
        long health =
                Math.min(MAX_HEALTH, Payloads.readLong(data, HEALTH_KEY) + unprotectedTicks / REGENERATION_PERIOD_TICKS)
                        - damage;
        boolean isAlive = health > 0;
        data.setValue(HEALTH_KEY, Payloads.encodeLong(isAlive ? health : MAX_HEALTH));
        data.setValue(
                PROTECTED_UNTIL_KEY,
                Payloads.encodeLong(tick + (isAlive ? HIT_PROTECTION_TICKS : RESPAWN_PROTECTION_TICKS)));
        if (!isAlive) {
            dropInventory(transaction, player);
            ByteBuffer home = ByteBuffer.wrap(data.getValue(HOME_KEY));
            transaction.teleportPlayer(
                    player.playerId(), new BlockPosition(home.getInt(), home.getInt(), home.getInt()));
        }
        return true;
    }

    /** Drops the larger half of each stack. In a chunk that is full of entities, the player keeps the items, but still dies. */
    private static void dropInventory(Transaction transaction, PlayerPosition player) {
        Inventory inventory = transaction.getInventory(player.playerId());
        List<ItemStack> stacks = IntStream.range(0, inventory.getUsedSlotCount())
                .mapToObj(inventory::getSlot)
                .filter(stack -> !stack.isEmpty())
                .map(stack -> stack.withCount(Math.ceilDiv(stack.count(), 2)))
                .limit(Entity.MAX_SLOT_COUNT)
                .toList();
        if (!stacks.isEmpty()) {
            Drops.trySpawnDrop(transaction, player.position()).ifPresent(drop -> {
                stacks.forEach(inventory::removeItems);
                Drops.fillDrop(drop, stacks);
            });
        }
    }
}
