package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.gateway.presence.PlayerPresence;
import dev.wildhearth.gateway.routing.PendingRequest;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.gateway.view.ViewAllowance;
import dev.wildhearth.gateway.view.Viewer;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Handles the requests of a player who has logged in. */
final class ActivePlayer {
    /** The position is saved after this distance without an edit, so a gateway crash sets a player back by little. */
    private static final int CHECKPOINT_BLOCKS = 32;

    private final GatewayServices services;
    private final RequestQueue requests;
    private final FrameSender sender;
    private final long epoch;
    private final @Nullable PlayerLimits limits;
    private final Movement movement;
    private final EditWindow edits;
    private final @Nullable Viewer viewer;
    private final PlayerPresence presence;

    /** The last position that was sent to a worker. */
    private BlockPosition savedPosition;

    private boolean isCheckpointPending;

    /** Sends the welcome and starts the views. */
    ActivePlayer(
            GatewayServices services,
            LoginAttempt.Result login,
            RequestQueue requests,
            FrameSender sender,
            Consumer<RefusalException> onRefused) {
        this.services = services;
        this.requests = requests;
        this.sender = sender;
        PlayerRecord playerRecord = requireNonNull(login.player().findRecord());
        Hello hello = login.hello();
        epoch = playerRecord.getEpoch();
        movement = login.movement();
        limits = login.limits();
        edits = new EditWindow(services, playerRecord, hello.getResume(), limits, requests, sender, onRefused);
        Actor actor = movement.getActor();
        savedPosition = actor.position();

        int radius = (int) Math.min(
                Integer.toUnsignedLong(hello.getViewRadiusChunks()),
                services.settings().views().maxRadiusChunks());
        ServerFrame.Builder firstFrame = sender.startReply(login.position())
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(actor.playerId())
                        .setLastSequenceNumber(playerRecord.getLastSequenceNumber())
                        .setPosition(WireValues.toPosition(actor.position()))
                        .setWorldSideChunks(services.world().sideChunks())
                        .setViewRadiusChunks(radius)
                        .addAllFeatures(sender.getFeatures())
                        .setMaxOutstandingEdits(EditWindow.SIZE));
        movement.addSpeedLimit(firstFrame.getWelcomeBuilder());
        if (limits != null) {
            limits.addLimits(firstFrame.getWelcomeBuilder(), services.loop().getMonotonicNanos());
        }
        if (hello.getOmitViews()) {
            viewer = null;
        } else {
            viewer = new Viewer(
                    services.views(),
                    login.player(),
                    actor,
                    radius,
                    login.minViewPosition(),
                    new ViewAllowance(limits == null ? null : limits.getViewBucket(), actor, services.loop()),
                    sender::requestDelayedFlush,
                    sender::requestLoadFlush);
            viewer.addKnownChunks(hello.getKnownChunksList(), firstFrame);
        }
        OptionalInt presenceRadius = viewer == null ? OptionalInt.empty() : OptionalInt.of(radius);
        presence = services.presence().addPlayer(actor, epoch, presenceRadius, sender::requestDelayedFlush);
        sender.attachViews(viewer, presence);
    }

    long getPlayerId() {
        return movement.getActor().playerId();
    }

    void handleFrame(FrameParser.ParsedFrame parsedFrame) throws RefusalException {
        long nowNanos = services.loop().getMonotonicNanos();
        ClientFrame frame = parsedFrame.frame();
        if (limits != null && !limits.tryChargeRequests(parsedFrame.requestCount(), nowNanos)) {
            // A client that stopped for good would never learn the outcomes of its edits.
            throw frame.getEditsCount() > 0 || edits.hasUnansweredEdits()
                    ? limits.createRequestRefusal(nowNanos)
                    : RefusalException.createLimitExceeded(limits.describeRequestLimit());
        }
        if (frame.hasMove()) {
            handleMove(frame.getMove());
        }
        for (Position position : frame.getCloseContainersList()) {
            BlockPosition container = services.findPosition(position);
            if (viewer != null && container != null) {
                viewer.closeContainer(container);
            }
        }
        for (Position position : frame.getOpenContainersList()) {
            openContainer(position);
        }
        for (Edit edit : frame.getEditsList()) {
            savedPosition = requireNonNullElse(edits.handleEdit(edit, movement.getActor(), nowNanos), savedPosition);
        }
        if (frame.getPing()) {
            sender.startReply().setPong(true);
        }
    }

    /** Ends the views, and saves the position after the admitted edits. Then runs {@code onLoggedOut}. */
    void logOut(Runnable onLoggedOut) {
        if (viewer != null) {
            viewer.close();
        }
        services.presence().removePlayer(presence);
        savePosition(onLoggedOut);
    }

    private void handleMove(Position target) {
        movement.moveToward(services.clampPosition(target));
        Actor actor = movement.getActor();
        if (!actor.position().equals(services.findPosition(target))) {
            sender.startReply().setCorrectedPosition(WireValues.toPosition(actor.position()));
        }
        presence.setPosition(actor.position());
        if (viewer != null && viewer.moveActor(actor)) {
            sender.requestImmediateFlush();
        }
        if (!isCheckpointPending
                && savedPosition.computeSquaredDistance(actor.position()) >= CHECKPOINT_BLOCKS * CHECKPOINT_BLOCKS
                && !actor.hasPermission(Actor.TELEPORT_PERMISSION)) {
            isCheckpointPending = true;
            savePosition(() -> isCheckpointPending = false);
        }
    }

    private void openContainer(Position position) {
        BlockPosition container = services.findPosition(position);
        if (viewer == null) {
            refuseContainer(position, "the connection has omit_views set");
        } else if (container == null) {
            refuseContainer(position, "the position is outside the world");
        } else if (viewer.tryOpenContainer(container, sender.getReplyPosition())) {
            sender.requestImmediateFlush();
        } else {
            refuseContainer(position, "too many open containers: limit=" + Viewer.MAX_OPEN_CONTAINERS);
        }
    }

    private void refuseContainer(Position position, String reason) {
        sender.startReply()
                .addContainerUpdates(
                        ContainerUpdate.newBuilder().setPosition(position).setCloseReason(reason));
    }

    private void savePosition(Runnable onAnswered) {
        Actor actor = movement.getActor();
        savedPosition = actor.position();
        requests.addRequest(new PendingRequest(actor.position().getChunkId()) {
            @Override
            protected PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected) {
                return new PlayerRequest.Logout(requestId, actor.playerId(), epoch, actor.position());
            }

            @Override
            protected void onFinalReply(PlayerReply reply) {
                onAnswered.run();
            }
        });
    }
}
