package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final TestClient client = fixture.logIn("1");

    @Test
    void delaysChangesButNotRepliesWhileWriterIsSaturated() {
        TestClient editor = fixture.logIn("2");
        client.isWriterSaturated = true;
        editor.isWriterSaturated = true;

        editor.sendEdit(1, SPAWN);
        fixture.runMillis(20);
        assertThat(editor.received.getEditRepliesCount()).isEqualTo(1);
        fixture.runMillis(500);
        assertThat(client.received.getChunkDeltasList()).isEmpty();

        client.isWriterSaturated = false;
        editor.isWriterSaturated = false;
        fixture.runMillis(5);
        client.assertChunkIsCurrent(SPAWN.getChunkId());
    }

    @Test
    void answersBeforeItHasMovedAllViews() {
        List<TestClient> movers = IntStream.range(100, 200)
                .mapToObj(playerId -> fixture.logIn(playerId + " teleport"))
                .toList();
        LongSupplier movedCount = () -> movers.stream()
                .filter(mover -> mover.received.getUnloadedChunksCount() > 0)
                .count();

        movers.forEach(mover -> mover.moveTo(GatewayFixture.offsetSpawn(500)));
        client.sendFrame(ClientFrame.newBuilder().setPing(true));
        fixture.waitUntil(() -> client.received.getPong());

        assertThat(movedCount.getAsLong()).isLessThan(movers.size() / 2);
        fixture.runMillis(10);
        assertThat(movedCount.getAsLong()).isEqualTo(movers.size());
    }

    @Test
    void runsOtherTasksWhileItSendsChangeToManyViewers() {
        List<TestClient> viewers = IntStream.range(100, 300)
                .mapToObj(playerId -> fixture.logIn(Integer.toString(playerId)))
                .toList();
        fixture.runMillis(2000);
        LongSupplier servedCount = () -> viewers.stream()
                .filter(viewer -> viewer.received.getChunkDeltasCount() > 0)
                .count();
        List<Long> servedCountsAtTasks = new ArrayList<>(List.of(0L));
        Runnable task = () -> servedCountsAtTasks.add(servedCount.getAsLong());
        viewers.forEach(viewer ->
                viewer.messageListener = () -> fixture.gatewayLoops.getFirst().execute(task));

        fixture.log.setBlock(SPAWN, 7);
        fixture.runMillis(100);

        assertThat(servedCountsAtTasks).endsWith((long) viewers.size());
        assertThat(IntStream.range(1, servedCountsAtTasks.size())
                        .mapToLong(index -> servedCountsAtTasks.get(index) - servedCountsAtTasks.get(index - 1))
                        .max())
                .hasValue(48);
    }

    @Test
    void countsTheFlushDelayFromTheCommitThatAReplyHasDated() {
        TestClient editor = fixture.logIn("2");
        fixture.runMillis(1000);
        FakeViewSource store = fixture.viewSources.getFirst();
        store.maxChunkPosition = fixture.log.getPosition();
        fixture.log.setBlock(SPAWN, 7);
        editor.sendEdit(1, SPAWN);
        fixture.waitUntil(() -> editor.received.getEditRepliesCount() == 1);

        fixture.runMillis(20);
        store.maxChunkPosition = Long.MAX_VALUE;
        fixture.runMillis(20);
        assertThat(client.received.getChunkDeltasList()).isEmpty();
        fixture.runMillis(15);

        assertThat(client.received.getChunkDeltasList()).hasSize(1);
    }

    @Test
    void delaysNearChangesOnlyDuringCongestion() {
        assertThat(countDeltasInOneSecond()).isBetween(16, 20);

        fixture.runWithStalls(100, 7000);
        assertThat(countDeltasInOneSecond()).isBetween(6, 8);

        fixture.runMillis(6000);
        assertThat(countDeltasInOneSecond()).isBetween(16, 20);
    }

    @Test
    void delaysNearChangesSoonUnderSevereQueueing() {
        fixture.runWithStalls(300, 3000);

        assertThat(countDeltasInOneSecond()).isBetween(6, 8);
    }

    @Test
    void keepsNearFlushDelayAfterOneLongPause() {
        fixture.runMillis(500);
        fixture.runWithStalls(2000, 2000);
        fixture.runMillis(100);

        assertThat(countDeltasInOneSecond()).isBetween(16, 20);
    }

    @Test
    void keepsFlushDelayWhileOneWorkerIsSlow() {
        SimulatedNode worker = fixture.simulation.getNode(fixture.workers.getFirst().nodeId);
        for (int pauseCount = 0; pauseCount < 30; pauseCount++) {
            worker.pause();
            fixture.runMillis(130);
            worker.resume();
            fixture.runMillis(1);
        }

        assertThat(countDeltasInOneSecond()).isBetween(16, 20);
    }

    private int countDeltasInOneSecond() {
        client.received.clear();
        for (int index = 0; index < 200; index++) {
            fixture.log.commit(SPAWN.getChunkId(), new Mutation.SetBlock(index, 1));
            fixture.runMillis(5);
        }
        return client.received.getChunkDeltasCount();
    }
}
