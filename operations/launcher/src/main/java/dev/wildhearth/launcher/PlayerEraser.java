package dev.wildhearth.launcher;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.ErasureClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;

/** Erases players of a running cluster, and keeps its directory's {@link ErasureList} current. Its methods block. */
public final class PlayerEraser {
    private final ClusterDirectory directory;
    private final AdminSession session;
    private final ErasureClient client;

    public PlayerEraser(Cluster cluster, AdminSession session) {
        directory = cluster.getDirectory();
        this.session = session;
        NodeContext context = cluster.getAdminContext();
        client = cluster.getAdminRuntime()
                .submitTask(() -> new ErasureClient(context, new PlacementClient(context)))
                .join();
    }

    /** Returns the players whom {@code directory} lists as not yet erased. It needs no cluster. */
    public static Set<Long> listPendingIds(ClusterDirectory directory) {
        return ErasureList.findList(directory.root())
                .<Set<Long>>map(ErasureList::pendingPlayerIds)
                .orElse(Set.of());
    }

    public static String describePendingIds(Set<Long> pendingIds) {
        return "erasures are pending; run `player sync-erasures` before players return: pending_count="
                + pendingIds.size();
    }

    public void requireClusterVersion() {
        var _ = session.fetchLogStatus();
        if (session.getClusterVersion() < ErasedPlayers.CLUSTER_VERSION) {
            throw new ClusterException(ClusterVersionException.formatMessage(
                    "erasure", ErasedPlayers.CLUSTER_VERSION, session.getClusterVersion()));
        }
    }

    /** Returns what the erase rules would remove outside the player's record. */
    public List<PluginData> previewErasure(long playerId) {
        return awaitResult(playerId, client.previewErasure(playerId));
    }

    /** The list names the player before the request is sent, so no interruption leaves an erasure that a restore would miss. */
    public void erasePlayer(long playerId) {
        requireClusterVersion();
        boolean wasPending = listPendingIds(directory).contains(playerId);
        updateList(list -> list.withPendingId(playerId));
        try {
            awaitResult(playerId, client.erasePlayer(playerId));
        } catch (ClusterException e) {
            // An earlier attempt, whose reply was lost, may have been saved.
            if (!wasPending && e.getCause() instanceof ErasureClient.RefusedException && !isErased(playerId)) {
                updateList(list -> list.withoutPendingIds(Set.of(playerId)));
            }
            throw e;
        }
        updateList(list -> list.withConfirmedIds(Set.of(playerId)));
        copyClusterErasures();
    }

    /** Erases each listed player whom the cluster has not, lists those that only the cluster has, and returns the former. */
    public List<Long> syncErasures() {
        Set<Long> registeredIds = copyClusterErasures();
        List<Long> missingIds = ErasureList.findList(directory.root()).stream()
                .flatMap(list -> list.listAllIds().stream())
                // The choice of a branch can discard a tombstone and keep its entry.
                .filter(playerId -> !registeredIds.contains(playerId) || !isErased(playerId))
                .toList();
        var failures = new ArrayList<String>();
        for (long playerId : missingIds) {
            updateList(list -> list.withPendingId(playerId));
            try {
                erasePlayer(playerId);
            } catch (ClusterException e) {
                if (!(e.getCause() instanceof ErasureClient.RefusedException)) {
                    throw e;
                }
                failures.add(e.getMessage());
            }
        }
        if (!failures.isEmpty()) {
            throw new ClusterException(
                    "erasures are still pending; fix the cause, and run `player sync-erasures`: pending_count=%d first_failure=[%s]"
                            .formatted(failures.size(), failures.getFirst()));
        }
        return missingIds;
    }

    private boolean isErased(long playerId) {
        return ((PlayerRecord) session.readResource(ResourceId.ofPlayer(playerId))).isErased();
    }

    private Set<Long> copyClusterErasures() {
        Set<Long> playerIds = session.readErasedPlayers().playerIds();
        updateList(list -> list.withConfirmedIds(playerIds));
        return playerIds;
    }

    private void updateList(UnaryOperator<ErasureList> change) {
        ErasureList.updateList(directory.root(), session.getWorld().instanceId(), change);
    }

    private static <T> T awaitResult(long playerId, CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwable cause = requireNonNull(e.getCause());
            throw new ClusterException(cause.getMessage() + " player_id=" + playerId, cause);
        }
    }
}
