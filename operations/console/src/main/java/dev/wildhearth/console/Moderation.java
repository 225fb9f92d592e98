package dev.wildhearth.console;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.console.http.HttpException;
import dev.wildhearth.console.http.QueryParameters;
import dev.wildhearth.console.map.PlayerLayer;
import dev.wildhearth.undo.UnconfirmedPlayersException;
import dev.wildhearth.undo.Undo;
import dev.wildhearth.undo.UndoClients;
import dev.wildhearth.undo.UndoConfirmation;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks up, bans and reverts players. Its methods block, and throw {@link IllegalArgumentException} for invalid input. */
final class Moderation {
    /** {@code banEnd} is null without an active ban. */
    record PlayerSummary(
            boolean hasRecord,
            PlayerLayer.@Nullable Player savedPosition,
            @Nullable String banEnd,
            String banReason) {}

    /**
     * The range starts at {@code since}, in Unix milliseconds. Its end is a log position, which no clock affects.
     *
     * @param debitedPlayerIds those of {@code report} as text, because a JavaScript number cannot hold every player id
     * @param playersDigest stands in the confirmation for what the undo takes from other players, and what it cannot revert
     */
    record UndoPreview(
            long since, String endPosition, List<String> debitedPlayerIds, String playersDigest, UndoReport report) {}

    private static final int MAX_MINUTES = 50_000_000;

    private final BanClient bans;
    private final LongSupplier worldMillisSource;
    private final Supplier<UndoClients> clientFactory;
    private @Nullable UndoClients clients;

    Moderation(BanClient bans, LongSupplier worldMillisSource, Supplier<UndoClients> clientFactory) {
        this.bans = bans;
        this.worldMillisSource = worldMillisSource;
        this.clientFactory = clientFactory;
    }

    PlayerSummary readPlayer(QueryParameters query) {
        var records = new ArrayList<PlayerRecord>();
        getClients()
                .readResources(
                        List.of(ResourceId.ofPlayer(parsePlayerId(query))),
                        resource -> records.add((PlayerRecord) resource));
        return summarizePlayer(records.getFirst(), worldMillisSource);
    }

    ErasedPlayers readErasedPlayers() {
        return getClients().readErasedPlayers();
    }

    static PlayerSummary summarizePlayer(PlayerRecord player, LongSupplier worldMillisSource) {
        Optional<Ban> ban = (player.isErased() ? Optional.of(Ban.ERASED) : Ban.readFrom(player)).flatMap(stored -> {
            long worldMillis = stored.hasDuration() ? worldMillisSource.getAsLong() : 0;
            return stored.isActiveAt(worldMillis)
                    ? Optional.of(stored.withExpectedEnd(System.currentTimeMillis(), worldMillis))
                    : Optional.empty();
        });
        return new PlayerSummary(
                player.hasLoggedIn(),
                Optional.ofNullable(player.findPendingTeleport())
                        .map(Teleport::destination)
                        .or(player::getPosition)
                        .map(position -> new PlayerLayer.Player(
                                Long.toString(player.getId().getPlayerId()), position.x(), position.z()))
                        .orElse(null),
                ban.map(Ban::endUnixMillis)
                        .map(end -> end == Ban.PERMANENT
                                ? "further notice"
                                : Instant.ofEpochMilli(end).toString())
                        .orElse(null),
                ban.map(Ban::reason).orElse(""));
    }

    boolean banPlayer(QueryParameters query) throws InterruptedException {
        int minutes = query.getInt("minutes", 0, MAX_MINUTES);
        long endMillis = Ban.computeEnd(System.currentTimeMillis(), minutes == 0 ? null : Duration.ofMinutes(minutes));
        return setBan(
                query, Optional.of(new Ban(endMillis, query.getInt("machines", 0, 1) == 1, query.getText("reason"))));
    }

    boolean setBan(QueryParameters query, Optional<Ban> ban) throws InterruptedException {
        try {
            return bans.setBan(parsePlayerId(query), ban).get();
        } catch (ExecutionException e) {
            throw new HttpException(
                    HttpResponseStatus.BAD_GATEWAY,
                    String.valueOf(requireNonNull(e.getCause()).getMessage()));
        }
    }

    UndoPreview previewUndo(QueryParameters query) {
        long sinceMillis = Math.max(
                0,
                System.currentTimeMillis()
                        - Duration.ofMinutes(query.getInt("minutes", 1, MAX_MINUTES))
                                .toMillis());
        return createPreview(query, sinceMillis, getClients().fetchLogPosition());
    }

    /**
     * {@code since}, {@code endPosition} and {@code playersDigest} are those of the confirmed {@link UndoPreview}. Returns the
     * {@link UndoReport}, or a new preview if the undo would take or leave other items by now.
     */
    Record undoEdits(QueryParameters query) {
        long sinceMillis = query.getLong("since", 0, Long.MAX_VALUE);
        long endPosition = query.getLong("endPosition", 0, Long.MAX_VALUE);
        UndoPreview preview = createPreview(query, sinceMillis, endPosition);
        if (!preview.playersDigest().isEmpty() && !preview.playersDigest().equals(query.getText("playersDigest"))) {
            return preview;
        }
        try {
            return new Undo(getClients())
                    .revertConfirmedEdits(
                            selectEdits(query, sinceMillis, endPosition),
                            UndoConfirmation.ofPreview(preview.report()),
                            _ -> {});
        } catch (UnconfirmedPlayersException _) {
            return createPreview(query, sinceMillis, endPosition);
        }
    }

    private UndoPreview createPreview(QueryParameters query, long sinceMillis, long endPosition) {
        UndoReport report = new Undo(getClients()).previewEdits(selectEdits(query, sinceMillis, endPosition), _ -> {});
        List<String> playerIds =
                report.debitedPlayerIds().stream().map(String::valueOf).toList();
        // The conflicts of running machines change with every step, so no preview of them could be confirmed.
        List<?> conflicts = report.stoppedMachines().isEmpty() ? report.conflicts() : List.of();
        String digest = playerIds.isEmpty() && conflicts.isEmpty()
                ? ""
                : UUID.nameUUIDFromBytes(List.of(playerIds, report.debits(), conflicts)
                                .toString()
                                .getBytes(StandardCharsets.UTF_8))
                        .toString();
        return new UndoPreview(sinceMillis, Long.toString(endPosition), playerIds, digest, report);
    }

    private static UndoSelection selectEdits(QueryParameters query, long sinceMillis, long endPosition) {
        return UndoSelection.ofPlayers(List.of(parsePlayerId(query)))
                .withTimeRange(sinceMillis, Long.MAX_VALUE)
                .withEndPosition(endPosition);
    }

    private synchronized UndoClients getClients() {
        if (clients == null) {
            clients = clientFactory.get();
        }
        return clients;
    }

    private static long parsePlayerId(QueryParameters query) {
        try {
            return Long.parseLong(query.getText("player"));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("player must be from 1 to 2^62-1: player=" + query.getText("player"), e);
        }
    }
}
