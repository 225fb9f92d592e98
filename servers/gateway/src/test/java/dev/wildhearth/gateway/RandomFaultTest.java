package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.world.BlockPosition;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Players move, edit and reconnect while workers and stores fail. {@link TestClient} checks every frame. */
class RandomFaultTest {
    private static final int EDITS_PER_CLIENT = 60;

    @Property(tries = 40, seed = "5")
    void convergesAndSavesEveryEditOnce(@ForAll long seed) {
        runScenario(seed);
    }

    @Test
    void replaysIdentically() {
        assertThat(runScenario(3)).isEqualTo(runScenario(3));
    }

    private static long runScenario(long seed) {
        var fixture = new GatewayFixture(seed);
        RandomGenerator random = fixture.simulation.getRandom();
        List<TestClient> clients = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> fixture.logIn(id + " teleport admin"))
                .toList();
        fixture.workers.forEach(worker -> worker.interceptor = edit -> switch (random.nextInt(10)) {
            case 0 -> new PlayerReply.Retry(edit.requestId());
            case 1 ->
                edit.isRedirected()
                        ? null
                        : new PlayerReply.Redirect(
                                edit.requestId(), choosePosition(random).getChunkId());
            default -> null;
        });
        for (int step = 0; step < 500; step++) {
            fixture.log.setBlock(choosePosition(random), step);
            runRandomStep(fixture, clients.get(random.nextInt(clients.size())), random);
            fixture.runMillis(random.nextInt(30));
        }

        fixture.viewSources.forEach(source -> source.maxChunkPosition = Long.MAX_VALUE);
        for (TestClient client : clients) {
            client.isReading = true;
            client.moveTo(offsetSpawn(0));
            LongStream.rangeClosed(1, EDITS_PER_CLIENT)
                    .forEach(number -> client.sendEdit(number, choosePosition(random)));
        }
        fixture.runMillis(3000);
        for (TestClient client : clients) {
            IntStream.rangeClosed(-2, 2)
                    .forEach(offset ->
                            client.assertChunkIsCurrent(offsetSpawn(16 * offset).getChunkId()));
            assertThat(client.waitForReplies(EDITS_PER_CLIENT))
                    .containsAll(IntStream.rangeClosed(1, EDITS_PER_CLIENT)
                            .mapToObj(number -> number + " SAVED")
                            .toList());
            client.closeConnection();
        }
        assertThat(fixture.viewSources).allMatch(source -> source.getSubscriptionCount() == 0);
        return fixture.simulation.getTraceHash();
    }

    private static void runRandomStep(GatewayFixture fixture, TestClient client, RandomGenerator random) {
        FakeViewSource source = fixture.viewSources.get(random.nextInt(2));
        switch (random.nextInt(20)) {
            case 0 -> {
                client.closeConnection();
                fixture.runMillis(50);
                client.startLogin(random.nextInt(2));
            }
            case 1 ->
                source.maxChunkPosition =
                        random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(fixture.log.getPosition());
            case 2 -> source.changeStore();
            case 3 -> fixture.simulation.getNetwork().resetConnections(fixture.workers.get(random.nextInt(3)).nodeId);
            case 4 -> {
                client.isReading = random.nextInt(3) > 0;
                client.queuedBytes = random.nextInt(600_000);
            }
            case 5, 6, 7, 8 -> client.moveTo(choosePosition(random));
            default ->
                LongStream.rangeClosed(1, Math.min(EDITS_PER_CLIENT, fixture.log.getPosition() / 15))
                        .forEach(number -> client.sendEdit(number, choosePosition(random)));
        }
    }

    private static BlockPosition choosePosition(RandomGenerator random) {
        return offsetSpawn(random.nextInt(-100, 100));
    }
}
