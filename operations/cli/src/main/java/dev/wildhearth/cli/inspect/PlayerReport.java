package dev.wildhearth.cli.inspect;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.PlayerEraser;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.ResourceId;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a player's record stores, and what plug-ins' erase rules find elsewhere.
 *
 * @param ban the latest ban or kick, even if it has ended
 * @param recentEdits the edits of the outcome window that were not saved, or have a reply
 */
public record PlayerReport(
        long playerId,
        ResourceReport record,
        long clientId,
        @Nullable TravelOrigin travelOrigin,
        @Nullable String pendingTeleport,
        @Nullable BanReport ban,
        List<EditReport> recentEdits,
        List<PluginDataReport> pluginData) {
    record TravelOrigin(String location, String time) {}

    /** {@code end} is null for a kick or a permanent ban. */
    record BanReport(boolean isKick, @Nullable String end, boolean suspendsMachines, String reason) {}

    record EditReport(long sequenceNumber, Outcome.Status status, String reason, byte[] reply) {}

    /** {@code name} is that of a named record, or null. */
    record PluginDataReport(String resource, @Nullable String name, List<ObjectNode> values) {}

    /** Fails if nothing was ever stored for {@code recordId}, as after a typing error. */
    public static PlayerRecord readExistingPlayer(AdminSession session, ResourceId recordId) {
        var player = (PlayerRecord) session.readResource(recordId);
        if (player.getVersion() == 0) {
            throw new ClusterException("the world has no record of this player: player_id=" + recordId.getPlayerId());
        }
        return player;
    }

    /** Before {@link ErasedPlayers#CLUSTER_VERSION}, no erase rule runs. */
    static PlayerReport readFrom(Cluster cluster, AdminSession session, ResourceId recordId) {
        PlayerRecord player = readExistingPlayer(session, recordId);
        List<PluginData> pluginData = session.getClusterVersion() < ErasedPlayers.CLUSTER_VERSION
                ? List.of()
                : new PlayerEraser(cluster, session).previewErasure(recordId.getPlayerId());
        return new PlayerReport(
                recordId.getPlayerId(),
                ResourceReport.of(player, session.getWorld()),
                player.getClientId(),
                player.getTravelOrigin()
                        .map(origin -> new TravelOrigin(
                                origin.position().toString(),
                                Instant.ofEpochMilli(origin.unixMillis()).toString()))
                        .orElse(null),
                Optional.ofNullable(player.findPendingTeleport())
                        .map(teleport -> teleport.destination().toString())
                        .orElse(null),
                Ban.readFrom(player)
                        .map(ban -> new BanReport(
                                ban.isKick(),
                                ban.hasDuration()
                                        ? Instant.ofEpochMilli(ban.endUnixMillis())
                                                .toString()
                                        : null,
                                ban.suspendsMachines(),
                                ban.reason()))
                        .orElse(null),
                listRecentEdits(player),
                pluginData.stream()
                        .map(data -> describePluginData(session, data))
                        .filter(data -> !data.values().isEmpty())
                        .toList());
    }

    private static List<EditReport> listRecentEdits(PlayerRecord player) {
        return LongStream.rangeClosed(
                        player.getLastSequenceNumber() - PlayerRecord.OUTCOME_WINDOW, player.getLastSequenceNumber())
                .boxed()
                .flatMap(number -> player.findOutcome(number).stream()
                        .map(outcome ->
                                new EditReport(number, outcome.status(), outcome.reason(), player.getReply(number))))
                .filter(edit -> edit.status() != Outcome.Status.SAVED || edit.reply().length > 0)
                .toList();
    }

    private static PluginDataReport describePluginData(AdminSession session, PluginData data) {
        ResourceId id = data.resourceId();
        return new PluginDataReport(
                id.toString(),
                id.isNamedRecord()
                        ? ((NamedResource) session.readResource(id)).findName().orElse(null)
                        : null,
                data.values().stream()
                        .filter(value -> !AuditEntry.isRemoval(value))
                        .map(value -> AuditEntry.describeMutation(id, value))
                        .toList());
    }
}
