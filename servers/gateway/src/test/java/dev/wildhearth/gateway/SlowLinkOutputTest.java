package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.ShapedLink.ONE_MEGABIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.cluster.edit.MessageProtocol;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TransientMessage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Output other than chunks on a slow link: entities, the player's record and game messages. Durations are simulated. */
class SlowLinkOutputTest {
    private static final ResourceId PLAYER_ID = ResourceId.ofPlayer(1);
    private static final int BYTES_PER_SECOND = ONE_MEGABIT / 4;
    private static final int ROUND_TRIP_MILLIS = 50;

    /** Changes may exceed the window by 12 KiB, and a snapshot has 6 KiB. This link needs 620 ms for both. */
    private static final int MAX_REPLY_MILLIS = 1000;

    private static final ClientSettings SETTINGS = ClientSettings.DEFAULTS.withViewRadiusChunks(3);
    private static final int VIEW_CHUNK_COUNT = 49;

    private final GatewayFixture fixture = new GatewayFixture(1, 1, config -> config);
    private final ShapedPlayer player = new ShapedPlayer(fixture, "1", BYTES_PER_SECOND, ROUND_TRIP_MILLIS);
    private final EntityView entities = new EntityView(fixture.simulation::getNowNanos);

    @Test
    void welcomesPlayerBeforeLargeRecord() {
        fixture.log.commit(PLAYER_ID, new Mutation.SetCustomData("client/map", new byte[200_000]));

        player.logIn(SETTINGS.withSilenceTimeout(Duration.ofMinutes(1)));
        fixture.waitUntil(() -> player.view.received.getPlayerUpdatesCount() > 0);

        assertThat(player.connectionCount).as("connections").isOne();
    }

    @Test
    void sendsLargeRecordOnceWhileItChanges() {
        fixture.log.commit(PLAYER_ID, new Mutation.SetCustomData("client/map", new byte[400_000]));
        player.logIn(SETTINGS.withSilenceTimeout(Duration.ofMinutes(1)));

        for (byte value = 0; value < 40; value++) {
            fixture.log.commit(PLAYER_ID, new Mutation.SetCustomData("client/offer", new byte[] {value}));
            fixture.runMillis(1000);
        }

        assertThat(player.view.received.getPlayerUpdatesList().stream()
                        .filter(update -> update.getIsSnapshot())
                        .count())
                .as("snapshots of the record")
                .isOne();
        assertThat(player.view.chunks).hasSize(VIEW_CHUNK_COUNT);
    }

    @Test
    void removesEntityWhileMovingEntitiesFillLink() {
        var load = new EntityLoad(fixture, 2, 120);
        player.logIn(SETTINGS, entities);
        fixture.runMillis(30_000);
        player.link.bytesPerSecond = BYTES_PER_SECOND / 4;
        load.startMoving();
        fixture.runMillis(5000);
        assertThat(entities.getEntities()).hasSize(load.motions.size());

        load.removeLastEntities();
        fixture.runMillis(40_000);

        assertThat(entities.getEntities().size()).isEqualTo(load.motions.size());
    }

    @Test
    void pacesFirstLoadOfEntities() {
        var load = new EntityLoad(fixture, 3, 50);
        player.logIn(SETTINGS, entities).startEditing();

        assertRepliesAndChunksArrive();
        assertEntitiesAreCurrent(load);
    }

    @Test
    void pacesMovingEntities() {
        var load = new EntityLoad(fixture, 2, 40);
        EventLoop.Timer moves = load.startMoving();
        player.logIn(SETTINGS, entities).startEditing();

        assertRepliesAndChunksArrive();
        assertThat(entities.getEntities().values())
                .as("entities whose motions have started in the last 10 s")
                .hasSize(load.motions.size())
                .allMatch(entity -> entity.motion().startTick() > load.getTick() - 200);
        moves.cancel();
        fixture.runMillis(5000);
        assertEntitiesAreCurrent(load);
    }

    @Test
    void hidesNoEntityWhoseArrivalWaitsForLink() {
        var load = new EntityLoad(fixture, 1, 120);
        player.logIn(SETTINGS, entities).waitForChunks(VIEW_CHUNK_COUNT);
        fixture.runMillis(3000);

        for (int chunkIndex = 0; chunkIndex < 8; chunkIndex++) {
            load.crossToNextChunk(chunkIndex);
        }

        fixture.waitUntil(() -> !entities.isCurrent(SPAWN.getChunkId()));
        assertThat(fixture.simulation.runUntil(
                        () -> entities.getEntities().size() != load.motions.size(), Duration.ofSeconds(5)))
                .as("an entity is missing")
                .isFalse();
        assertEntitiesAreCurrent(load);
    }

    @Test
    void pacesChangesThatOthersMakeToRecord() {
        player.logIn(SETTINGS).startEditing();
        var value = ByteBuffer.allocate(700);
        EventLoop.Timer offers = fixture.addClientLoop(50)
                .scheduleRepeating(
                        Duration.ofMillis(12),
                        () -> fixture.log.commit(
                                PLAYER_ID,
                                new Mutation.SetCustomData(
                                        "client/offer",
                                        value.putLong(0, fixture.log.getPosition())
                                                .array()
                                                .clone())));

        assertRepliesAndChunksArrive();
        for (int blockType = 1; blockType <= 20; blockType++) {
            fixture.log.setBlock(SPAWN, blockType);
            fixture.runMillis(100);
        }
        assertThat(player.view.messages)
                .as("frames that show blocks while the record waits")
                .anyMatch(frame -> frame.getPartStatuses().getIsInventoryStale());
        offers.cancel();
        fixture.runMillis(3000);
        assertThat(player.view.received.getPlayerUpdatesList().stream()
                        .flatMap(update -> update.getDataList().stream())
                        .toList()
                        .getLast()
                        .getValue()
                        .toByteArray())
                .isEqualTo(value.array());
        assertThat(player.view.received.getPartStatuses().getIsInventoryStale()).isFalse();
    }

    @Test
    void pacesGameMessages() {
        player.logIn(SETTINGS).startEditing();
        startMessages();

        assertRepliesAndChunksArrive();
        assertThat(player.view.received.getGameMessagesCount()).isGreaterThan(500);
    }

    /** Messages alone keep the link busy while its round trip without a queue is measured again. */
    @Test
    void buildsNoQueueWhileMessagesFillLink() {
        player.link.bytesPerSecond = BYTES_PER_SECOND / 2;
        player.link.roundTrip = Duration.ofMillis(2);
        player.logIn(SETTINGS).waitForChunks(VIEW_CHUNK_COUNT);
        startMessages();
        player.startEditing();

        assertThat(player.measureReplyMillis(() -> fixture.runMillis(60_000))).isLessThan(600);
    }

    private void startMessages() {
        NodeContext worker =
                fixture.simulation.addNode(new NodeId(Role.WORKER, 3)).start();
        var connection = worker.network()
                .connect(GatewayFixture.getGatewayId(0), MessageProtocol.PROTOCOL, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(MessageProtocol.Accepted message) {}

                    @Override
                    public void onClose() {}
                });
        var line = new TransientMessage(new Audience.Player(1), "chat", new byte[500]);
        worker.loop()
                .scheduleRepeating(
                        Duration.ofMillis(11),
                        () -> connection.send(new MessageProtocol.Publications(List.of(new MessageProtocol.Publication(
                                ResourceId.ofPlayer(2), fixture.log.getPosition() + 1, List.of(line))))));
    }

    @Test
    void correctsEntityClockAfterStall() {
        var load = new EntityLoad(fixture, 0, 1);
        player.logIn(SETTINGS.withSilenceTimeout(Duration.ofMinutes(1)), entities)
                .waitForChunks(VIEW_CHUNK_COUNT);

        player.link.stall(Duration.ofSeconds(4));
        EventLoop.Timer moves = load.startMoving();
        fixture.runMillis(600);
        moves.cancel();
        fixture.runMillis(8000);

        assertThat(entities.estimateTick()).as("estimated tick").isGreaterThan(load.getTick() - 4.0);
    }

    private void assertRepliesAndChunksArrive() {
        assertThat(player.measureReplyMillis(() -> fixture.runMillis(20_000)))
                .as("p99 of replies")
                .isLessThan(MAX_REPLY_MILLIS);
        assertThat(player.view.chunks).hasSize(VIEW_CHUNK_COUNT);
        assertThat(player.connectionCount).isOne();
    }

    private void assertEntitiesAreCurrent(EntityLoad load) {
        assertThat(entities.getEntities().values())
                .hasSize(load.motions.size())
                .allMatch(entity -> entity.motion().equals(load.motions.get(entity.id())));
        assertThat(entities.isCurrent(SPAWN.getChunkId())).isTrue();
    }
}
