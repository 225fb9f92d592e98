package dev.wildhearth.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.console.map.PlayerLayer;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.OldValues;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the console reports of stored players and audit records. */
class RecordSummaryTest {
    private final PlayerRecord player = (PlayerRecord) Resource.createInitial(ResourceId.ofPlayer(7));

    @Test
    void showsOfflinePlayerAtTeleportDestination() {
        player.apply(new Mutation.SetPosition(new BlockPosition(1, 2, 3)));
        player.apply(new Mutation.SetCustomData(
                Teleport.DATA_KEY, new Teleport(1, new BlockPosition(400, 2, 500)).encodeValue()));

        assertThat(Moderation.summarizePlayer(player, () -> 0).savedPosition())
                .isEqualTo(new PlayerLayer.Player("7", 400, 500));
    }

    @Test
    void reportsNoLoginOfKickedPlayer() {
        player.apply(
                createDelta(player.getId(), List.of(new Mutation.SetConnection(1, Ban.NO_CLIENT_ID)), new byte[0]));

        assertThat(Moderation.summarizePlayer(player, () -> 0).hasRecord()).isFalse();
    }

    @Test
    void showsBanUntilItsWorldTime() {
        player.apply(Ban.createMutation(Optional.of(new Ban(1, false, "theft", 5000))));

        assertThat(Moderation.summarizePlayer(player, () -> 4999).banReason()).isEqualTo("theft");
        assertThat(Moderation.summarizePlayer(player, () -> 5000).banEnd()).isNull();
    }

    @Test
    void showsBanOfEarlierRelease() {
        record ReleasedBan(long endUnixMillis, boolean suspendsMachines, String reason) {}
        player.apply(new Mutation.SetCustomData(
                Ban.KEY_PREFIX + "v1", Codecs.derive(ReleasedBan.class).encode(new ReleasedBan(5000, true, "theft"))));

        assertThat(Moderation.summarizePlayer(player, () -> 4999).banReason()).isEqualTo("theft");
        assertThat(Moderation.summarizePlayer(player, () -> 5000).banEnd()).isNull();
    }

    @Test
    void countsOnlyBlocksWhoseTypeChanged() {
        List<Mutation> mutations = List.of(new Mutation.SetBlock(1, 5), new Mutation.SetBlock(2, 6));
        byte[] oldValues = OldValues.encodeInverses(
                mutations, List.of(new Mutation.SetBlock(1, 5), new Mutation.SetBlock(2, 0)), new ByteWriter());

        assertThat(ChunkHistory.createEntry(0, createDelta(ResourceId.ofChunk(0, 0), mutations, oldValues))
                        .blockTypes())
                .containsExactly(6);
    }

    private static ResourceDelta createDelta(ResourceId resourceId, List<Mutation> mutations, byte[] oldValues) {
        return new ResourceDelta(
                resourceId, 1, new FencingToken(1), new ResourceDelta.Cause(7, 1, 1, 1), mutations, oldValues);
    }
}
