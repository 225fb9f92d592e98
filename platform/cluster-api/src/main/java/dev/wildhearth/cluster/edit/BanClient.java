package dev.wildhearth.cluster.edit;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Bans, kicks and unbans players through any live worker. It needs an administrator's identity. */
public final class BanClient {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;
    private final PlacementView placement;

    public BanClient(NodeContext context, PlacementView placement) {
        this.context = context;
        this.placement = placement;
    }

    /**
     * Commits {@code ban}, or lifts the player's ban if it is empty. Any thread may call this.
     *
     * @return whether the player was banned before the last attempt
     */
    public CompletableFuture<Boolean> setBan(long playerId, Optional<Ban> ban) {
        return new Request(ResourceId.ofPlayer(playerId), ban).startRequest();
    }

    private final class Request extends AdminRequest<Boolean> {
        private final ResourceId player;
        private final Optional<Ban> ban;

        /** The worker takes only the duration from this host's clock. */
        private long startUnixMillis;

        Request(ResourceId player, Optional<Ban> ban) {
            super(context, placement, REPLY_TIMEOUT);
            this.player = player;
            this.ban = ban;
        }

        @Override
        void onStart() {
            startUnixMillis = context.loop().getWallClockMillis();
        }

        @Override
        void onConnected() {
            sendBan(0);
        }

        @Override
        boolean tryHandleReply(PlayerReply reply) {
            switch (reply) {
                case PlayerReply.EpochMismatch mismatch -> sendBan(mismatch.currentEpoch());
                case PlayerReply.BanSet success -> completeRequest(success.wasBanned());
                case PlayerReply.BanRefused refusal -> failRequest(new IOException(refusal.reason()));
                default -> {
                    return false;
                }
            }
            return true;
        }

        private void sendBan(long expectedEpoch) {
            sendRequest(requestId ->
                    new PlayerRequest.SetBan(requestId, player.getPlayerId(), expectedEpoch, ban, startUnixMillis));
        }
    }
}
