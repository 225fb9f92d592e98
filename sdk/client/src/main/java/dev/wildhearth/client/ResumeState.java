package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.ServerFrame;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** What a new connection needs to continue the view of the previous one. It holds no terrain. */
final class ResumeState {
    /** The version of each loaded chunk, keyed by chunk x in the high half and chunk z in the low half. */
    private final Long2LongOpenHashMap chunkVersions = new Long2LongOpenHashMap();

    private byte[] cursor = {};
    private boolean hasLoggedIn;

    void applyFrame(ReceivedFrame receivedFrame) {
        ServerFrame frame = receivedFrame.getOtherFields();
        hasLoggedIn |= frame.hasWelcome();
        for (ChunkVersion chunk : frame.getUnloadedChunksList()) {
            chunkVersions.remove(computeChunkKey(chunk.getChunkX(), chunk.getChunkZ()));
        }
        for (ChunkUpdate snapshot : receivedFrame.getChunkSnapshots()) {
            chunkVersions.put(computeChunkKey(snapshot.getChunkX(), snapshot.getChunkZ()), snapshot.getVersion());
        }
        for (ChunkUpdate delta : receivedFrame.getChunkDeltas()) {
            chunkVersions.replace(computeChunkKey(delta.getChunkX(), delta.getChunkZ()), delta.getVersion());
        }
        cursor = receivedFrame.updateCursor(cursor);
    }

    Hello.Builder createHello() {
        var hello = Hello.newBuilder().setResume(hasLoggedIn).setCursor(ByteString.copyFrom(cursor));
        chunkVersions
                .long2LongEntrySet()
                .fastForEach(entry -> hello.addKnownChunks(ChunkVersion.newBuilder()
                        .setChunkX((int) (entry.getLongKey() >>> 32))
                        .setChunkZ((int) entry.getLongKey())
                        .setVersion(entry.getLongValue())));
        return hello;
    }

    static long computeChunkKey(int chunkX, int chunkZ) {
        return ((long) chunkX << 32) | Integer.toUnsignedLong(chunkZ);
    }
}
