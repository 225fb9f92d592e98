package dev.wildhearth.examples.survival;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.ItemDefinition;
import java.util.function.ObjIntConsumer;

/** Dropped items, zombies that chase and hurt players, and carts with chests. All payloads are big-endian. */
public final class SurvivalPlugin implements GamePlugin {
    static final int DROP_ACTION_ID = 1800;
    static final int PICK_UP_ACTION_ID = 1801;
    static final int ATTACK_ACTION_ID = 1802;
    static final int SPAWN_ZOMBIE_ACTION_ID = 1803;
    static final int BUILD_CART_ACTION_ID = 1804;
    static final int PUSH_CART_ACTION_ID = 1805;
    static final int DEPOSIT_ACTION_ID = 1806;
    static final int WITHDRAW_ACTION_ID = 1807;
    static final int DISMANTLE_CART_ACTION_ID = 1808;
    static final int DROP_ONE_ACTION_ID = 1809;

    static final int BONE = 71_800;

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addItem(ItemDefinition.of(BONE, "bone"));
        registry.addAction(DROP_ACTION_ID, new SimpleAction(Drops::dropSlot));
        registry.addAction(DROP_ONE_ACTION_ID, new SimpleAction(Drops::dropOneItem));
        registry.addAction(PICK_UP_ACTION_ID, new TargetedRule(Drops.TYPE, Drops::pickUp));
        registry.addAction(ATTACK_ACTION_ID, new TargetedRule(Zombies.TYPE, Zombies::attackZombie));
        registry.addAction(SPAWN_ZOMBIE_ACTION_ID, new SimpleAction(Zombies::spawnZombie));
        registry.addAction(BUILD_CART_ACTION_ID, new SimpleAction(Carts::buildCart));
        registry.addAction(PUSH_CART_ACTION_ID, new TargetedRule(Carts.TYPE, Carts::pushCart));
        registry.addAction(DEPOSIT_ACTION_ID, new TargetedRule(Carts.TYPE, Carts::depositSlot));
        registry.addAction(WITHDRAW_ACTION_ID, new TargetedRule(Carts.TYPE, Carts::withdrawSlot));
        registry.addAction(DISMANTLE_CART_ACTION_ID, new TargetedRule(Carts.TYPE, Carts::dismantleCart));
        registry.addEntityRule(1810, Drops.TYPE, 200, 64, Drops::expireDrop);
        registry.addEntityRule(1811, Zombies.TYPE, 10, 32, Zombies::stepZombie);
        registry.addLoginRule(1812, Health::initializePlayer);
    }

    /** An action whose payload is one 32-bit integer. */
    private record SimpleAction(ObjIntConsumer<ActionTransaction> body) implements Rule<Integer, ActionTransaction> {
        @Override
        public Integer decodePayload(byte[] payload) {
            return Payloads.wrapPayload(payload, Integer.BYTES).getInt();
        }

        @Override
        public void apply(Integer argument, ActionTransaction transaction) {
            body.accept(transaction, argument);
        }
    }
}
