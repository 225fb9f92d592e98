package dev.wildhearth.cluster.edit;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Erases players through any live worker. It needs an administrator's identity. Any thread may call its methods. */
public record ErasureClient(NodeContext context, PlacementView placement) {
    /** Erase rules can need many resources, which a worker acquires one after another. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

    /** The last attempt has changed nothing, and a repetition would not either. After any other failure, the outcome is unknown. */
    public static final class RefusedException extends IOException {
        private static final long serialVersionUID = 1;

        RefusedException(String reason) {
            super(reason);
        }
    }

    public CompletableFuture<Void> erasePlayer(long playerId) {
        return submitErasure(ResourceId.ofPlayer(playerId), false).thenAccept(_ -> {});
    }

    /** Returns what the erase rules would remove outside the player's record, and changes nothing. */
    public CompletableFuture<List<PluginData>> previewErasure(long playerId) {
        return submitErasure(ResourceId.ofPlayer(playerId), true);
    }

    private CompletableFuture<List<PluginData>> submitErasure(ResourceId player, boolean isPreview) {
        return new AdminRequest<List<PluginData>>(context, placement, REPLY_TIMEOUT) {
            // The list of live workers has arrived with the cluster version.
            @Override
            void onConnected() {
                int version = context.getClusterVersion();
                if (version < ErasedPlayers.CLUSTER_VERSION) {
                    failRequest(new RefusedException(
                            ClusterVersionException.formatMessage("erasure", ErasedPlayers.CLUSTER_VERSION, version)));
                } else {
                    sendRequest(requestId -> new PlayerRequest.Erase(requestId, player.getPlayerId(), isPreview));
                }
            }

            @Override
            boolean tryHandleReply(PlayerReply reply) {
                switch (reply) {
                    case PlayerReply.Erased success -> completeRequest(success.pluginData());
                    case PlayerReply.ErasureRefused refusal -> failRequest(new RefusedException(refusal.reason()));
                    default -> {
                        return false;
                    }
                }
                return true;
            }
        }.startRequest();
    }
}
