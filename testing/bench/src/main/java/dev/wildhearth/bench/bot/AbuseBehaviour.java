package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.Stock;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One bot's {@link Group.Abuse}. Unlike other behaviours it is closed loop: it sends as much as the servers take. */
final class AbuseBehaviour {
    private static final int MAX_PENDING_EDITS = 32;
    private static final int EXPLOSION_CENTER_COUNT = 250;
    private static final int EDITS_PER_LOGIN = 240;

    /** A login whose edits take longer is abandoned for the next. */
    private static final double MAX_LOGIN_SECONDS = 0.5;

    /** One in this many frames of unknown fields precedes a login. */
    private static final int ANONYMOUS_FRAME_PERIOD = 4;

    // Blocks are placed in a box above the player, all of which is within reach.
    private static final int BOX_SIDE = 9;
    private static final int BOX_BLOCK_COUNT = BOX_SIDE * BOX_SIDE * 5;

    private static final int ITEMS_PER_CHEST = 4;

    private final BotSession session;
    private final AbusiveTransport transport;
    private final Group.Abuse abuse;
    private int stepCount;
    private double loginSeconds = Double.NaN;

    AbuseBehaviour(BotSession session, AbusiveTransport transport) {
        this.session = session;
        this.transport = transport;
        abuse = session.player().group().abuse().orElseThrow();
    }

    /** The period of edits is that of the gateway's default limit of 100 a second. */
    double getPeriodSeconds() {
        return switch (abuse) {
            case DISTANT_EXPLOSIONS, REPEATED_LOGINS -> 0.01;
            case CONVEYOR_BUILDING -> 0.02;
            case UNKNOWN_FIELDS -> 0.25;
        };
    }

    void performStep(long scheduledMicros) {
        boolean canEdit = session.client().isConnected() && session.client().getPendingEditCount() < MAX_PENDING_EDITS;
        switch (abuse) {
            case UNKNOWN_FIELDS -> sendUnknownFields();
            case REPEATED_LOGINS -> editOrLogInAgain(scheduledMicros);
            case DISTANT_EXPLOSIONS -> {
                if (canEdit) {
                    triggerDistantExplosion(scheduledMicros);
                }
            }
            case CONVEYOR_BUILDING -> {
                if (canEdit) {
                    buildNextBlock(scheduledMicros);
                }
            }
        }
    }

    private void sendUnknownFields() {
        if (++stepCount % ANONYMOUS_FRAME_PERIOD != 0 && session.client().isConnected()) {
            transport.sendUnknownFields();
        } else {
            transport.sendUnknownFieldsAnonymously(session.random().nextInt(transport.getGatewayCount()));
        }
    }

    private void triggerDistantExplosion(long scheduledMicros) {
        RandomGenerator random = session.random();
        int sideChunks = getSideChunks();
        List<Position> centers = Stream.generate(
                        () -> new ChunkPoint(random.nextInt(sideChunks), random.nextInt(sideChunks)))
                .limit(EXPLOSION_CENTER_COUNT)
                .map(chunk -> Positions.toMessage(chunk.getBlock(VisibilitySampler.drawExplosionCenter(random))))
                .toList();
        submitEdit(scheduledMicros, Action.Type.EXPLOSION, Actions.triggerExplosion(centers, 1));
    }

    private void editOrLogInAgain(long scheduledMicros) {
        WildhearthClient client = session.client();
        if (!client.isConnected()) {
            loginSeconds = Double.NaN;
        } else if (Double.isNaN(loginSeconds)) {
            loginSeconds = scheduledMicros / 1e6;
            for (int count = client.getPendingEditCount(); count < EDITS_PER_LOGIN; count += 2) {
                Position position = locateBlock(scheduledMicros, stepCount++ % BOX_BLOCK_COUNT);
                submitEdit(
                        scheduledMicros, Action.Type.BLOCK_EDIT, Actions.placeBlock(position, Stock.ABUSE_ITEM_TYPE));
                submitEdit(scheduledMicros, Action.Type.BLOCK_EDIT, Actions.breakBlock(position));
            }
        } else if (client.getPendingEditCount() == 0 || scheduledMicros / 1e6 - loginSeconds > MAX_LOGIN_SECONDS) {
            client.reconnect();
        }
    }

    /** Places and fills the chests, and then conveyors that each link all of them. Once the box is full, it relinks. */
    private void buildNextBlock(long scheduledMicros) {
        int index = stepCount++;
        if (index < Stock.ABUSE_CHEST_COUNT) {
            Position chest = locateBlock(scheduledMicros, index);
            submitEdit(scheduledMicros, Action.Type.BLOCK_EDIT, Actions.placeBlock(chest, Materials.CHEST));
            submitEdit(
                    scheduledMicros,
                    Action.Type.CONTAINER_EXCHANGE,
                    Actions.exchangeItems(chest, Actions.createItems(Stock.ABUSE_ITEM_TYPE, ITEMS_PER_CHEST), null));
            return;
        }
        Position conveyor = locateBlock(
                scheduledMicros,
                Stock.ABUSE_CHEST_COUNT
                        + (index - Stock.ABUSE_CHEST_COUNT) % (BOX_BLOCK_COUNT - Stock.ABUSE_CHEST_COUNT));
        List<Position> chests = IntStream.range(0, Stock.ABUSE_CHEST_COUNT)
                .mapToObj(chestIndex -> locateBlock(scheduledMicros, chestIndex))
                .toList();
        submitEdit(scheduledMicros, Action.Type.BLOCK_EDIT, Actions.placeBlock(conveyor, Materials.CONVEYOR));
        submitEdit(scheduledMicros, Action.Type.BLOCK_EDIT, Actions.linkMachine(conveyor, chests, true));
    }

    private Position locateBlock(long scheduledMicros, int index) {
        BlockPosition center = session.shard()
                .population()
                .locatePlayer(session.player(), scheduledMicros / 1e6)
                .getPosition();
        int maxCoordinate = getSideChunks() * BlockPosition.CHUNK_SIDE - 1;
        return Actions.createPosition(
                Math.clamp(center.x() - BOX_SIDE / 2L + index % BOX_SIDE, 0, maxCoordinate),
                center.y() + 1 + index / (BOX_SIDE * BOX_SIDE),
                Math.clamp(center.z() - BOX_SIDE / 2L + index / BOX_SIDE % BOX_SIDE, 0, maxCoordinate));
    }

    private void submitEdit(long scheduledMicros, Action.Type type, dev.wildhearth.client.Action request) {
        session.submitEdit(
                new ScheduledEdit(scheduledMicros, session.player().sampleGroup(), type, List.of()), request, _ -> {});
    }

    private int getSideChunks() {
        return session.shard().population().getScenario().world().sideChunks();
    }
}
