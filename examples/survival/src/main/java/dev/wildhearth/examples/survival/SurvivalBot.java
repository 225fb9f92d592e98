package dev.wildhearth.examples.survival;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.client.bot.BotState;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** The player of {@code scenarios/survival.yaml}, who fights, gathers drops and runs a cart. Only {@code bench} loads this class. */
public final class SurvivalBot implements BotDriver {
    private static final int ZOMBIE_HEALTH = 10;

    /** Allows for the delays of two edits. */
    private static final int ATTACK_INTERVAL_TICKS = Zombies.PLAYER_COOLDOWN_TICKS + 4;

    /** The bot's pending edits cannot empty a slot with this many items. */
    private static final int MIN_STACK_SIZE = 8;

    private final EntityView view = new EntityView();
    private double nextAttackTick;
    private boolean isBuildingCart;
    private boolean isCartLoaded;
    private long pushedMotionTick = -1;
    private long cartId;
    private Optional<VisibleEntity> lastSeenCart = Optional.empty();

    @Override
    public List<ClientListener> listListeners() {
        return List.of(view);
    }

    @Override
    public Optional<Action> chooseAction(String name, BotState bot) {
        return switch (name) {
            case "hunt" -> attackZombie(bot).or(() -> pickUpOrDrop(bot));
            case "gather" -> pickUpOrDrop(bot);
            case "haul" -> cartId == 0 ? buildCart() : useCart(bot);
            default -> throw new IllegalArgumentException("unknown action: name=" + name);
        };
    }

    @Override
    public void handleResult(Action action, EditResult result) {
        if (action.actionId() == SurvivalPlugin.BUILD_CART_ACTION_ID) {
            isBuildingCart = false;
            cartId = result.isSaved() ? result.payload().asReadOnlyByteBuffer().getLong() : 0;
        } else if (action.actionId() == SurvivalPlugin.DEPOSIT_ACTION_ID && !result.isSaved()) {
            isCartLoaded = false;
        }
    }

    @Override
    public Action createSetupAction(String name, Position position) {
        return name.equals("spawn_zombie")
                ? createAction(SurvivalPlugin.SPAWN_ZOMBIE_ACTION_ID, ZOMBIE_HEALTH)
                : BotDriver.super.createSetupAction(name, position);
    }

    private Optional<Action> attackZombie(BotState bot) {
        if (view.estimateTick() < nextAttackTick) {
            return Optional.empty();
        }
        nextAttackTick = view.estimateTick() + ATTACK_INTERVAL_TICKS;
        return findNearestEntity(Zombies.TYPE, bot)
                .map(zombie -> createAction(SurvivalPlugin.ATTACK_ACTION_ID, zombie, 0));
    }

    /** Dropping only while no drop is visible keeps them scarce, so that neighbors compete for each. */
    private Optional<Action> pickUpOrDrop(BotState bot) {
        return findNearestEntity(Drops.TYPE, bot)
                .map(drop -> createAction(SurvivalPlugin.PICK_UP_ACTION_ID, drop, 0))
                .or(() -> chooseSlot(bot).map(slotIndex -> createAction(SurvivalPlugin.DROP_ONE_ACTION_ID, slotIndex)));
    }

    private Optional<Action> buildCart() {
        if (isBuildingCart) {
            return Optional.empty();
        }
        isBuildingCart = true;
        return Optional.of(createAction(SurvivalPlugin.BUILD_CART_ACTION_ID, 0));
    }

    /** Pushes a resting cart, and otherwise loads or unloads it. So every deposit goes into a moving cart. */
    private Optional<Action> useCart(BotState bot) {
        Optional<VisibleEntity> visibleCart =
                Optional.ofNullable(view.getEntities().get(cartId));
        Optional<VisibleEntity> knownCart = visibleCart.or(() -> lastSeenCart);
        // After one more edit, the position of a cart outside the view is unknown.
        lastSeenCart = visibleCart;
        return knownCart.flatMap(cart -> {
            if (view.estimateTick() >= (double) cart.motion().computeEndTick()) {
                // After a push that an obstacle has stopped, the cart goes around it.
                int turn = cart.motion().startTick() == pushedMotionTick
                        ? bot.random().nextInt(-1, 2)
                        : 0;
                pushedMotionTick = cart.motion().startTick();
                return Optional.of(createAction(
                        SurvivalPlugin.PUSH_CART_ACTION_ID, cart, computeDirection(cart, bot.position()) + turn));
            }
            if (isCartLoaded) {
                isCartLoaded = false;
                return Optional.of(createAction(SurvivalPlugin.WITHDRAW_ACTION_ID, cart, 0));
            }
            Optional<Integer> slotIndex = chooseSlot(bot);
            isCartLoaded = slotIndex.isPresent();
            return slotIndex.map(index -> createAction(SurvivalPlugin.DEPOSIT_ACTION_ID, cart, index));
        });
    }

    private static int computeDirection(VisibleEntity cart, Position target) {
        BlockPosition position = cart.motion().computeEnd().toBlockPosition();
        int offsetX = target.getX() - position.x();
        int offsetZ = target.getZ() - position.z();
        if (Math.abs(offsetX) > Math.abs(offsetZ)) {
            return offsetX > 0 ? 0 : 2;
        }
        return offsetZ > 0 ? 1 : 3;
    }

    private Optional<VisibleEntity> findNearestEntity(int type, BotState bot) {
        long tick = (long) view.estimateTick();
        var position = new BlockPosition(
                bot.position().getX(), bot.position().getY(), bot.position().getZ());
        Optional<VisibleEntity> nearest = Optional.empty();
        long nearestDistance = Long.MAX_VALUE;
        for (VisibleEntity entity : view.getEntities().values()) {
            if (entity.type() == type) {
                long squaredDistance =
                        entity.motion().computePosition(tick).toBlockPosition().computeSquaredDistance(position);
                if (squaredDistance < nearestDistance) {
                    nearest = Optional.of(entity);
                    nearestDistance = squaredDistance;
                }
            }
        }
        return nearest;
    }

    /** Returns a random slot whose stack fits one slot of a cart. */
    private static Optional<Integer> chooseSlot(BotState bot) {
        List<Items> slots = bot.inventory();
        int startIndex = bot.random().nextInt(Math.max(1, slots.size()));
        for (int offset = 0; offset < slots.size(); offset++) {
            int slotIndex = (startIndex + offset) % slots.size();
            int count = slots.get(slotIndex).getCount();
            if (count >= MIN_STACK_SIZE && count <= Carts.STACK_LIMIT) {
                return Optional.of(slotIndex);
            }
        }
        return Optional.empty();
    }

    private static Action createAction(int actionId, int argument) {
        return new Action(
                actionId,
                ByteString.copyFrom(
                        ByteBuffer.allocate(Integer.BYTES).putInt(argument).array()),
                null);
    }

    /** A cart that has left the view is at the end of its last known motion, or on its way there. */
    private Action createAction(int actionId, VisibleEntity entity, int argument) {
        double tick = view.estimateTick();
        BlockPosition expectedPosition =
                entity.motion().computePosition((long) tick).toBlockPosition();
        Position hint = view.getEntities().containsKey(entity.id())
                ? entity.computeHint(tick)
                : Actions.createPosition(expectedPosition.x(), expectedPosition.y(), expectedPosition.z());
        ByteBuffer payload = ByteBuffer.allocate(TargetedRule.PAYLOAD_BYTES)
                .putLong(entity.id())
                .putInt(hint.getX())
                .putInt(hint.getY())
                .putInt(hint.getZ())
                .putInt(argument);
        return new Action(actionId, ByteString.copyFrom(payload.array()), hint);
    }
}
