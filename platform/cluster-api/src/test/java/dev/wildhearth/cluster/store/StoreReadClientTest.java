package dev.wildhearth.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three fake stores serve every partition. All durations are simulated. */
class StoreReadClientTest {
    private static final int CALL_COUNT = 2400;
    private static final ReadDigest AGREED_DIGEST = ReadDigest.ofExactHash(0, 0, 0);
    private static final WorldSettings WORLD = new WorldSettings(1, 1, 64 * AreaId.SIDE_CHUNKS, 64, 0, 1);

    private final Simulation simulation = new Simulation(1);
    private final List<FakeStore> stores =
            IntStream.range(0, 3).mapToObj(FakeStore::new).toList();
    private final StoreReadClient client = new StoreReadClient(
            simulation.addNode(new NodeId(Role.WORKER, 0)).start(), WORLD, new FixedPartitionView());
    private int resultCount;
    private int copyLookupCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void movesAllCallsFromPausedStoresQuickly(int pausedCount) {
        runMillis(100);
        stores.subList(0, pausedCount).forEach(store -> store.node.pause());

        submitCalls();
        runMillis(150);

        if (pausedCount == 2) {
            assertThat(resultCount).isZero();
            stores.get(1).node.resume();
            runMillis(150);
        }
        assertThat(resultCount).isEqualTo(CALL_COUNT);
    }

    @Test
    void sendsFewHedgesWhileAllStoresAreSlowAndThenStillAvoidsOneSlowStore() {
        runMillis(100);
        stores.forEach(store -> store.delayMillis = 1000);
        submitCalls();
        runMillis(1050);
        assertThat(resultCount).isEqualTo(CALL_COUNT);
        assertThat(countReceivedCalls()).isLessThan(2 * CALL_COUNT + 400);

        stores.subList(1, 3).forEach(store -> store.delayMillis = 1);
        submitCalls();
        runMillis(150);

        assertThat(resultCount).isEqualTo(2 * CALL_COUNT);
    }

    @Test
    void sendsNoHedgesToStoresWithEqualBacklog() {
        runMillis(100);
        stores.forEach(store -> store.delayMillis = 1000);
        submitCallsSteadily(0, 150);
        int initialCallCount = countReceivedCalls();

        submitCallsSteadily(150, 450);

        assertThat(countReceivedCalls() - initialCallCount).isLessThan(2 * 300 + 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsExactHashOnlyIfDigestsOfOneVersionDiffer(boolean hasOneVersion) {
        runMillis(100);
        for (int index = 0; index < stores.size(); index++) {
            stores.get(index).firstRoundDigest =
                    new ReadDigest(index, hasOneVersion ? 0 : index, index + 1, Optional.empty());
        }

        submitCall(0);
        runMillis(100);

        assertThat(resultCount).isOne();
        assertThat(stores).allMatch(store -> store.hasExactHashRequest == hasOneVersion);
    }

    /** Each attempt to advance a call looks up its copies. */
    @Test
    void limitsRetryAttemptsWhileManyCallsWait() {
        runMillis(100);
        stores.forEach(store -> store.delayMillis = 1000);
        submitCalls();
        copyLookupCount = 0;

        runMillis(900);

        assertThat(copyLookupCount).isLessThan(20 * CALL_COUNT);
    }

    @Test
    void refusedHedgesDoNotStarveLaterCalls() {
        runMillis(100);
        stores.getFirst().node.pause();
        stores.forEach(store -> store.maxRefusedCallId = CALL_COUNT);
        submitCalls();
        runMillis(3000);

        submitCalls();
        runMillis(300);

        assertThat(resultCount).isEqualTo(CALL_COUNT);
    }

    @Test
    void backsOffWhileAllStoresRefuseAndRecoversWithinMaxBackoff() {
        runMillis(100);
        stores.forEach(store -> store.maxRefusedCallId = CALL_COUNT);
        submitCalls();
        runMillis(5000);
        assertThat(countReceivedCalls()).isLessThan(20 * stores.size() * CALL_COUNT);

        stores.subList(1, 3).forEach(store -> store.maxRefusedCallId = 0);
        runMillis(550);

        assertThat(resultCount).isEqualTo(CALL_COUNT);
    }

    private void submitCalls() {
        for (int index = 0; index < CALL_COUNT; index++) {
            submitCall(index);
        }
    }

    private void submitCallsSteadily(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            submitCall(index);
            runMillis(10);
        }
    }

    private void submitCall(int index) {
        ResourceId chunkId = ResourceId.ofChunk(index % 64 * AreaId.SIDE_CHUNKS, index / 64 * AreaId.SIDE_CHUNKS);
        client.listMachines(AreaId.ofChunk(chunkId), List.of(), 0, _ -> resultCount++);
    }

    private int countReceivedCalls() {
        return stores.stream().mapToInt(store -> store.callCount).sum();
    }

    private void runMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private final class FakeStore {
        final SimulatedNode node;
        long delayMillis = 1;
        long maxRefusedCallId;
        int callCount;
        ReadDigest firstRoundDigest = AGREED_DIGEST;
        boolean hasExactHashRequest;

        FakeStore(int index) {
            node = simulation.addNode(new NodeId(Role.CHUNKSTORE, index));
            node.start().network().listen(ReadProtocol.PROTOCOL, this::acceptConnection);
        }

        private ReadProtocol.Reply createReply(ReadProtocol.Call call) {
            return new ReadProtocol.Reply(
                    call.callId(),
                    call.callId() <= maxRefusedCallId
                            ? new ReadProtocol.Unavailable()
                            : new ReadProtocol.Vote(
                                    call.recheck().isPresent() ? AGREED_DIGEST : firstRoundDigest,
                                    Optional.<ReadProtocol.Content>of(new ReadProtocol.Machines(
                                                    new MachineIndex.Listing(List.of(), true)))
                                            .filter(_ -> call.needsContent())));
        }

        private ConnectionHandler<ReadProtocol.Request> acceptConnection(Connection<ReadProtocol.Response> connection) {
            connection.send(new ReadProtocol.Replies(List.of()));
            return new ConnectionHandler<>() {
                @Override
                public void onMessage(ReadProtocol.Request message) {

                    List<ReadProtocol.Call> calls = ((ReadProtocol.Calls) message).calls();
                    var replies = new ReadProtocol.Replies(
                            calls.stream().map(FakeStore.this::createReply).toList());
                    callCount += calls.size();
                    hasExactHashRequest |= calls.stream().anyMatch(ReadProtocol.Call::needsExactHash);
                    node.getContext().loop().schedule(Duration.ofMillis(delayMillis), () -> connection.send(replies));
                }

                @Override
                public void onClose() {}
            };
        }
    }

    private final class FixedPartitionView implements PartitionView {
        @Override
        public List<NodeId> getServingStores(int partition) {
            copyLookupCount++;
            return simulation.getTopology().getNodes(Role.CHUNKSTORE);
        }

        @Override
        public List<NodeId> getJoiningStores(int partition) {
            return List.of();
        }

        @Override
        public void addListener(Runnable listener) {}
    }
}
