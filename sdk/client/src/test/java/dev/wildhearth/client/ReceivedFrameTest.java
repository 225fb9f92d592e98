package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.NearbyPlayers;
import dev.wildhearth.protocol.ServerFrame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReceivedFrameTest {
    private final ReceivedFrame frame = new ReceivedFrame();

    @Property(seed = "1", tries = 200)
    void agreesWithGeneratedParserOnConcatenatedParts(
            @ForAll int chunkX, @ForAll long version, @ForAll byte[] terrain, @ForAll List<Integer> changes) {
        var delta = ChunkDelta.newBuilder()
                .setChunkX(chunkX)
                .setVersion(version)
                .addAllBlockChanges(changes)
                .build();
        var snapshot = ChunkSnapshot.newBuilder()
                .setChunkZ(chunkX)
                .setVersion(version)
                .setTerrain(ByteString.copyFrom(terrain))
                .addAllBlockChanges(changes)
                .build();
        var replies = ServerFrame.newBuilder()
                .addEditReplies(EditReply.newBuilder().setSequenceNumber(version))
                .build();
        var views = ServerFrame.newBuilder()
                .addChunkDeltas(delta)
                .addChunkSnapshots(snapshot)
                .setNearbyPlayers(NearbyPlayers.newBuilder().addRemovedPlayerIds(1))
                .build();

        decodeParts(views, replies, views, replies);

        assertThat(frame.getChunkSnapshots()).map(ReceivedFrameTest::toSnapshot).containsExactly(snapshot, snapshot);
        assertThat(frame.getChunkDeltas())
                .map(ReceivedFrameTest::toSnapshot)
                .hasSize(2)
                .containsOnly(ChunkSnapshot.newBuilder()
                        .setChunkX(chunkX)
                        .setVersion(version)
                        .addAllBlockChanges(changes)
                        .build());
        assertThat(frame.getOtherFields())
                .isEqualTo(replies.toBuilder().mergeFrom(replies).build());
        assertThat(frame.toMessage())
                .isEqualTo(frame.getOtherFields().toBuilder()
                        .mergeFrom(views)
                        .mergeFrom(views)
                        .build());
    }

    @Test
    void readsUnpackedChangesAndSkipsUnknownFields() {
        var values = UnknownFieldSet.Field.newBuilder().addVarint(7).build();
        var extraFields = UnknownFieldSet.newBuilder()
                .addField(ChunkDelta.BLOCK_CHANGES_FIELD_NUMBER, values)
                .addField(99, values)
                .build();

        decodeParts(ServerFrame.newBuilder()
                .addChunkDeltas(ChunkDelta.newBuilder().addBlockChanges(6).setUnknownFields(extraFields))
                .build());

        assertThat(frame.getChunkDeltas().getFirst().copyBlockChanges()).containsExactly(6, 7);
    }

    @Test
    void keepsCursorIfFrameHasNone() {
        decodeParts(ServerFrame.newBuilder()
                .setCursor(ByteString.copyFrom(new byte[] {1, 2}))
                .build());
        byte[] cursor = frame.updateCursor(new byte[0]);

        decodeParts(ServerFrame.newBuilder().setPong(true).build());

        assertThat(frame.updateCursor(cursor)).containsExactly(1, 2);
    }

    @Test
    void refusesTruncatedFrame() {
        byte[] encoding = ServerFrame.newBuilder()
                .addChunkDeltas(
                        ChunkDelta.newBuilder().setVersion(1).addBlockChanges(6).addBlockChanges(7))
                .build()
                .toByteArray();
        for (int length = 1; length < encoding.length; length++) {
            var prefix = ByteBuffer.wrap(encoding, 0, length);

            assertThatThrownBy(() -> frame.decodeBytes(prefix)).isInstanceOf(UncheckedIOException.class);
        }
    }

    private void decodeParts(ServerFrame... parts) {
        frame.decodeBytes(ByteString.copyFrom(
                        Stream.of(parts).map(ServerFrame::toByteString).toList())
                .asReadOnlyByteBuffer());
    }

    private static ChunkSnapshot toSnapshot(ChunkUpdate update) {
        return ChunkSnapshot.newBuilder()
                .setChunkX(update.getChunkX())
                .setChunkZ(update.getChunkZ())
                .setVersion(update.getVersion())
                .setTerrain(ByteString.copyFrom(update.getTerrain()))
                .addAllBlockChanges(IntArrayList.wrap(update.copyBlockChanges()))
                .build();
    }
}
