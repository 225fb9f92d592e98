package dev.wildhearth.cluster.edit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Bans, kicks and unbans players through any live worker. It needs an administrator's identity. */
public final class BanClient {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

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
        var request = new Request(ResourceId.ofPlayer(playerId), ban);
        context.loop().execute(request::start);
        return request.result;
    }

    private final class Request implements ConnectionHandler<EditProtocol.Replies> {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        private final ResourceId player;
        private final Optional<Ban> ban;

        /** The worker takes only the duration from this host's clock. */
        private long startUnixMillis;

        private @Nullable Connection<EditProtocol.Requests> connection;
        private EventLoop.Timer retryTimer = () -> {};
        private long deadlineNanos;
        private long requestId;

        Request(ResourceId player, Optional<Ban> ban) {
            this.player = player;
            this.ban = ban;
        }

        void start() {
            startUnixMillis = context.loop().getWallClockMillis();
            deadlineNanos = context.loop().getMonotonicNanos() + TIMEOUT.toNanos();
            connectToWorker();
        }

        @Override
        public void onMessage(EditProtocol.Replies message) {
            message.replies().stream()
                    .filter(reply -> reply.requestId() == requestId)
                    .findFirst()
                    .ifPresent(this::handleReply);
        }

        @Override
        public void onClose() {
            scheduleRetry(RETRY_DELAY);
        }

        private void connectToWorker() {
            disconnect();
            List<NodeId> workers = placement.getLiveWorkers();
            if (context.loop().getMonotonicNanos() > deadlineNanos) {
                result.completeExceptionally(new IOException(
                        "no worker confirmed the request; check `cluster status` and repeat it: timeout_s="
                                + TIMEOUT.toSeconds()));
            } else if (workers.isEmpty()) {
                scheduleRetry(RETRY_DELAY);
            } else {
                connection = context.network()
                        .connect(workers.get(context.random().nextInt(workers.size())), EditProtocol.PROTOCOL, this);
                sendRequest(0);
            }
        }

        private void sendRequest(long expectedEpoch) {
            requireNonNull(connection)
                    .send(new EditProtocol.Requests(List.of(new PlayerRequest.SetBan(
                            ++requestId, player.getPlayerId(), expectedEpoch, ban, startUnixMillis))));
            scheduleRetry(REPLY_TIMEOUT);
        }

        private void handleReply(PlayerReply reply) {
            switch (reply) {
                case PlayerReply.EpochMismatch mismatch -> sendRequest(mismatch.currentEpoch());
                case PlayerReply.BanSet success -> {
                    disconnect();
                    result.complete(success.wasBanned());
                }
                case PlayerReply.BanRefused refusal -> {
                    disconnect();
                    result.completeExceptionally(new IOException(refusal.reason()));
                }
                default -> scheduleRetry(RETRY_DELAY);
            }
        }

        private void scheduleRetry(Duration delay) {
            retryTimer.cancel();
            if (!result.isDone()) {
                retryTimer = context.loop().schedule(delay, this::connectToWorker);
            }
        }

        private void disconnect() {
            retryTimer.cancel();
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }
    }
}
