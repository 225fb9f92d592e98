package dev.wildhearth.system.plugin;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.ItemStack;
import java.nio.ByteBuffer;

/** Rules with defects that the engine must contain. */
public final class FaultyPlugin implements GamePlugin {
    static final int THROWING_ACTION_ID = 2000;
    static final int UNDECLARED_CREATION_ACTION_ID = 2001;

    private record CreateItem(boolean throwsException) implements Rule<ItemStack, ActionTransaction> {
        @Override
        public ItemStack decodePayload(byte[] payload) {
            return ItemStack.of(ByteBuffer.wrap(payload).getInt(), 1);
        }

        @Override
        public void apply(ItemStack item, ActionTransaction transaction) {
            transaction.getActorInventory().addItems(item);
            if (throwsException) {
                transaction.declareCreated(item);
                throw new IllegalStateException("injected rule failure");
            }
        }
    }

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(THROWING_ACTION_ID, new CreateItem(true));
        registry.addAction(UNDECLARED_CREATION_ACTION_ID, new CreateItem(false));
    }
}
