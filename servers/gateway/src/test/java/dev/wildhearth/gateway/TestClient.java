package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A client that keeps its state across connections, and checks the order of everything that it is shown. */
final class TestClient {
    static final int VIEW_CHUNK_COUNT = 25;

    /** A chunk's version, and its changed blocks by block index. */
    static final class ChunkCopy {
        final Map<Integer, Integer> blocks = new HashMap<>();
        long version;
    }

    final Hello.Builder hello;
    final Map<ResourceId, ChunkCopy> chunks = new LinkedHashMap<>();
    final Map<Long, Position> nearbyPlayers = new HashMap<>();

    /** Everything that the current connection has received, merged into one frame. */
    ServerFrame.Builder received;

    boolean isCheckingFrames = true;
    boolean isReading = true;
    boolean isWriterSaturated;
    long queuedBytes;
    boolean isClosed;
    boolean hasKeepalive;
    boolean answersKeepaliveRequests;
    String sourceAddress = "";

    /** Runs on the gateway's event loop, after each message. */
    Runnable messageListener = () -> {};

    /** Every message of all connections, in order. */
    final List<ServerFrame> messages = new ArrayList<>();

    private final GatewayFixture fixture;
    private final Map<ResourceId, Long> highestVersions = new HashMap<>();
    private ConnectionHandler<byte[]> handler;

    TestClient(GatewayFixture fixture, String token, long clientId) {
        this.fixture = fixture;
        hello = Hello.newBuilder()
                .setProtocolVersion(1)
                .setToken(token)
                .setClientId(clientId)
                .setViewRadiusChunks(2);
    }

    TestClient openConnection(int gatewayIndex) {
        received = ServerFrame.newBuilder();
        isClosed = false;
        handler = fixture.gateways.get(gatewayIndex).acceptPlayer(new PlayerConnection() {
            @Override
            public void send(byte[] frame, int length) {
                assertThat(isClosed).as("isClosed").isFalse();
                queuedBytes = isReading ? 0 : queuedBytes + length;
                try {
                    applyFrame(ServerFrame.parseFrom(Arrays.copyOf(frame, length)));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                messageListener.run();
            }

            @Override
            public boolean isWriterSaturated() {
                return isWriterSaturated;
            }

            @Override
            public String getSourceAddress() {
                return sourceAddress;
            }

            @Override
            public boolean takeKeepalive() {
                boolean hadKeepalive = hasKeepalive;
                hasKeepalive = false;
                return hadKeepalive;
            }

            @Override
            public void requestKeepalive() {
                hasKeepalive |= answersKeepaliveRequests;
            }

            @Override
            public long getQueuedBytes() {
                return isReading ? 0 : queuedBytes;
            }

            @Override
            public void close() {
                isClosed = true;
            }
        });
        return this;
    }

    TestClient startLogin(int gatewayIndex) {
        openConnection(gatewayIndex);
        hello.clearKnownChunks();
        chunks.forEach((chunkId, copy) -> hello.addKnownChunks(ChunkVersion.newBuilder()
                .setChunkX(chunkId.getChunkX())
                .setChunkZ(chunkId.getChunkZ())
                .setVersion(copy.version)));
        sendFrame(ClientFrame.newBuilder().setHello(hello));
        return this;
    }

    TestClient logIn(int gatewayIndex) {
        startLogin(gatewayIndex);
        int side = hello.getOmitViews() ? 0 : 2 * hello.getViewRadiusChunks() + 1;
        fixture.waitUntil(() -> received.hasWelcome()
                && received.getChunkSnapshotsCount() + received.getConfirmedChunksCount() >= side * side);
        return this;
    }

    /** Returns whether the login succeeded. */
    boolean tryLogIn(int gatewayIndex) {
        startLogin(gatewayIndex);
        fixture.waitUntil(() -> received.hasWelcome() || isClosed);
        return !isClosed;
    }

    void closeConnection() {
        isClosed = true;
        handler.onClose();
    }

    void sendBytes(byte[] bytes) {
        handler.onMessage(bytes);
    }

    void sendFrame(ClientFrame.Builder frame) {
        sendBytes(frame.build().toByteArray());
    }

    void moveTo(BlockPosition position) {
        hello.setPosition(WireValues.toPosition(position));
        sendFrame(ClientFrame.newBuilder().setMove(hello.getPosition()));
    }

    void sendEdit(long sequenceNumber, BlockPosition anchor) {
        sendFrame(ClientFrame.newBuilder()
                .addEdits(
                        Edit.newBuilder().setSequenceNumber(sequenceNumber).setAnchor(WireValues.toPosition(anchor))));
    }

    /** Returns all replies, each as its sequence number and outcome, once there are {@code replyCount}. */
    List<String> waitForReplies(int replyCount) {
        fixture.waitUntil(() -> received.getEditRepliesCount() >= replyCount);
        return received.getEditRepliesList().stream()
                .map(reply -> reply.getSequenceNumber() + " " + reply.getOutcome())
                .toList();
    }

    Disconnect.Code waitForDisconnect() {
        fixture.waitUntil(() -> isClosed);
        assertThat(received.getDisconnect().getMessage()).isNotEmpty();
        return received.getDisconnect().getCode();
    }

    void assertChunkIsCurrent(ResourceId chunkId) {
        var expected = (Chunk) fixture.log.getResource(chunkId);
        var expectedBlocks = new HashMap<Integer, Integer>();
        Arrays.stream(expected.getBlockChanges()).forEach(change -> expectedBlocks.put(change & 0xFFFF, change >>> 16));
        assertThat(chunks.get(chunkId).version).as("version of %s", chunkId).isEqualTo(expected.getBlockVersion());
        assertThat(chunks.get(chunkId).blocks).isEqualTo(expectedBlocks);
    }

    void applyFrame(ServerFrame frame) {
        received.mergeFrom(frame);
        messages.add(frame);
        if (!isCheckingFrames) {
            return;
        }
        for (ChunkVersion chunk : frame.getUnloadedChunksList()) {
            assertThat(chunks.remove(ResourceId.ofChunk(chunk.getChunkX(), chunk.getChunkZ())))
                    .isNotNull();
        }
        for (ChunkSnapshot snapshot : frame.getChunkSnapshotsList()) {
            assertThat(frame.getEditRepliesCount() + frame.getChunkDeltasCount())
                    .as("replies and deltas in a frame of snapshots")
                    .isZero();
            ResourceId chunkId = ResourceId.ofChunk(snapshot.getChunkX(), snapshot.getChunkZ());
            assertThat(snapshot.getTerrain().asReadOnlyByteBuffer())
                    .isEqualTo(ByteBuffer.wrap(FakeLog.createTerrain(chunkId)));
            chunks.put(chunkId, new ChunkCopy());
            applyChanges(chunkId, snapshot.getVersion(), snapshot.getBlockChangesList());
        }
        for (ChunkVersion chunk : frame.getConfirmedChunksList()) {
            assertThat(chunks.get(ResourceId.ofChunk(chunk.getChunkX(), chunk.getChunkZ())).version)
                    .isEqualTo(chunk.getVersion());
        }
        for (ChunkDelta delta : frame.getChunkDeltasList()) {
            ResourceId chunkId = ResourceId.ofChunk(delta.getChunkX(), delta.getChunkZ());
            assertThat(chunks).as("chunks with a snapshot").containsKey(chunkId);
            assertThat(delta.getVersion()).isGreaterThan(chunks.get(chunkId).version);
            applyChanges(chunkId, delta.getVersion(), delta.getBlockChangesList());
        }
        frame.getNearbyPlayers().getRemovedPlayerIdsList().forEach(nearbyPlayers::remove);
        frame.getNearbyPlayers()
                .getMovedPlayersList()
                .forEach(player -> nearbyPlayers.put(player.getPlayerId(), player.getPosition()));
        if (!frame.getCursor().isEmpty()) {
            hello.setCursor(frame.getCursor()).setResume(true);
        }
    }

    private void applyChanges(ResourceId chunkId, long version, List<Integer> blockChanges) {
        assertThat(version)
                .as("version of %s", chunkId)
                .isGreaterThanOrEqualTo(highestVersions.getOrDefault(chunkId, 0L));
        highestVersions.put(chunkId, version);
        ChunkCopy copy = chunks.get(chunkId);
        copy.version = version;
        blockChanges.forEach(change -> copy.blocks.put(change & 0xFFFF, change >>> 16));
    }
}
