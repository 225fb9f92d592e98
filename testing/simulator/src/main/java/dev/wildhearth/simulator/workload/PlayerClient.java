package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.evidence.PlayerRecorder;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One SDK instance of a player, on its own machine, with its view and its recorded history. */
public final class PlayerClient {
    private final SimulatedCluster cluster;
    private final long playerId;
    private final NodeId hostId;
    private final PlayerRecorder recorder;
    private final WorldView view = new WorldView();
    private final WildhearthClient sdk;
    private BooleanSupplier wasBanned = () -> false;
    private boolean isClosed;

    /** Starts logging in. Without {@code followsRedirects}, it acts like a client of release 0.2.0. */
    public PlayerClient(
            SimulatedCluster cluster,
            HistoryRecorder history,
            long playerId,
            ClientSettings settings,
            boolean followsRedirects,
            ClientListener... furtherListeners) {
        this.cluster = cluster;
        this.playerId = playerId;
        NodeContext context = cluster.startClientHost();
        hostId = context.nodeId();
        recorder = history.createListener(playerId, PlayerTransport.listPermissions(playerId));
        var transport = new PlayerTransport(context, followsRedirects);
        sdk = new WildhearthClient(
                transport,
                transport,
                context.random(),
                () -> PlayerTransport.createToken(playerId),
                settings,
                Stream.concat(
                                Stream.of(
                                        recorder,
                                        view,
                                        cluster.getPartialEditChecker().createListener(playerId, view),
                                        new TraceListener()),
                                Stream.of(furtherListeners))
                        .toArray(ClientListener[]::new));
        sdk.start();
    }

    public long getPlayerId() {
        return playerId;
    }

    boolean isAdmin() {
        return playerId < PlayerTransport.FIRST_TELEPORTING_PLAYER_ID;
    }

    public NodeId getHostId() {
        return hostId;
    }

    public WildhearthClient getSdk() {
        return sdk;
    }

    public WorldView getView() {
        return view;
    }

    /** Makes a kick or ban an expected end of this client once {@code newWasBanned} is true. */
    public void expectBan(BooleanSupplier newWasBanned) {
        wasBanned = newWasBanned;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Records the current view, which the checker compares with the stored world. */
    public void recordFinalView() {
        recorder.recordFinalView(sdk.getPosition().orElseThrow());
    }

    @Override
    public String toString() {
        return "player-" + playerId + "@" + hostId;
    }

    private final class TraceListener implements ClientListener {
        @Override
        public void onConnected(Welcome welcome, int gatewayIndex) {
            cluster.getTrace().addCount("logins", 1);
            logEvent(() -> "logged in: gatewayIndex=" + gatewayIndex + " lastSequenceNumber="
                    + welcome.getLastSequenceNumber());
        }

        @Override
        public void onEditSent(Edit edit) {
            logEvent(() -> "sent edit " + edit.getSequenceNumber() + ": " + ActionId.forNumber(edit.getActionId()));
        }

        @Override
        public void onEditResolved(EditResult result) {
            cluster.getTrace().addCount("edits." + result.status(), 1);
            logEvent(() -> "resolved edit " + result.sequenceNumber() + ": " + result.status() + " " + result.reason());
        }

        @Override
        public void onRedirected() {
            cluster.getTrace().addCount("moves", 1);
            logEvent(() -> "moving to another gateway");
        }

        @Override
        public void onConnectionLost(String reason) {
            logEvent(() -> "disconnected: " + reason);
        }

        @Override
        public void onConnectionFailed(int gatewayIndex, String reason) {
            logEvent(() -> "failed to log in: gatewayIndex=" + gatewayIndex + " reason=" + reason);
        }

        @Override
        public void onClosed(Disconnect cause) {
            isClosed = true;
            logEvent(() -> "closed: " + cause.getMessage());
            if (cause.getCode() != Disconnect.Code.CODE_UNSPECIFIED && cause.getCode() != Disconnect.Code.SUPERSEDED) {
                if (!wasBanned.getAsBoolean()
                        || (cause.getCode() != Disconnect.Code.BANNED && cause.getCode() != Disconnect.Code.KICKED)) {
                    throw new AssertionError("gateway refused a correct client: code=" + cause.getCode() + " message="
                            + cause.getMessage());
                }
            }
        }

        private void logEvent(Supplier<String> description) {
            cluster.getTrace().logEvent(() -> PlayerClient.this + " " + description.get());
        }
    }
}
