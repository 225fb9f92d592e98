package dev.wildhearth.gateway;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.message.MessageService;
import dev.wildhearth.gateway.presence.PlayerPresence;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.gateway.view.EffectReporter;
import dev.wildhearth.gateway.view.ViewAge;
import dev.wildhearth.gateway.view.ViewAllowance;
import dev.wildhearth.gateway.view.Viewer;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.CachedChunks;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.MoveReply;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Teleport;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Handles the requests of a player who has logged in. */
final class ActivePlayer implements DeferredFrames.Handler {
    private final GatewayServices services;
    private final FrameSender sender;
    private final @Nullable PlayerLimits limits;
    private final Movement movement;
    private final EditWindow edits;
    private final QueryWindow queries;
    private final MessageService.Recipient recipient;
    private final @Nullable Viewer viewer;
    private final PlayerPresence presence;
    private final PositionSaver positionSaver;
    private final DeferredFrames deferredFrames;
    private final Runnable contentListener = this::applyContent;
    private final @Nullable StampWriter stamps;

    /** Sends the welcome and starts the views. */
    ActivePlayer(
            GatewayServices services,
            LoginAttempt.Result login,
            RequestQueue requests,
            FrameSender sender,
            Consumer<RefusalException> onRefused) {
        this.services = services;
        this.sender = sender;
        PlayerRecord playerRecord = requireNonNull(login.player().findRecord());
        Hello hello = login.hello();
        long epoch = playerRecord.getEpoch();
        movement = login.movement();
        limits = login.limits();
        Actor actor = movement.getActor();
        positionSaver = new PositionSaver(services.loop(), movement, requests, epoch);
        deferredFrames = new DeferredFrames(services.loop(), this, onRefused);

        int radius = services.limitViewRadius(hello.getViewRadiusChunks());
        ServerFrame.Builder firstFrame = sender.startReply(login.position())
                .setWelcome(Welcome.newBuilder()
                        .setPlayerId(actor.playerId())
                        .setLastSequenceNumber(playerRecord.getLastSequenceNumber())
                        .setPosition(WireValues.toPosition(actor.position()))
                        .setWorldSideChunks(services.world().sideChunks())
                        .setViewRadiusChunks(radius)
                        .addAllFeatures(sender.getFeatures())
                        .setMaxOutstandingEdits(EditWindow.SIZE));
        if (sender.getFeatures().contains(Feature.CHUNK_CACHE)) {
            firstFrame.getWelcomeBuilder().setWorldId(ViewCursor.encodeWorldId(services.world()));
        }
        movement.addSpeedLimit(firstFrame.getWelcomeBuilder());
        if (limits != null) {
            limits.addLimits(firstFrame.getWelcomeBuilder(), services.loop().getMonotonicNanos());
        }
        EffectReporter effectReporter = sender.getFeatures().contains(Feature.PREDICTION)
                ? services.views()
                        .startEffectReports(
                                login.player(),
                                effect -> sender.startDelayedReply().addEarlyEffects(effect))
                : null;
        if (hello.getOmitViews()) {
            viewer = null;
        } else {
            viewer = new Viewer(
                    services.views(),
                    login.player(),
                    actor,
                    radius,
                    sender.getFeatures(),
                    // A predicting client is promised that its view includes every edit up to the login.
                    effectReporter == null ? login.minViewPosition() : login.position(),
                    effectReporter,
                    new ViewAllowance(limits == null ? null : limits.getViewBucket(), actor, services.loop()),
                    sender);
            viewer.addKnownChunks(hello.getKnownChunksList(), login.isFromOtherHistory(), firstFrame);
        }
        var effects = new EditEffects(services.views(), viewer, effectReporter);
        edits = new EditWindow(
                services,
                actor.playerId(),
                playerRecord,
                hello.getResume(),
                limits,
                requests,
                sender,
                effects,
                onRefused);
        OptionalInt presenceRadius = viewer == null ? OptionalInt.empty() : OptionalInt.of(radius);
        presence = services.presence().addPlayer(actor, epoch, presenceRadius, sender::requestDistantFlush);
        login.player().setPublicStateListener(presence::setPublicState);
        if (sender.getFeatures().contains(Feature.APPEARANCE)) {
            presence.showAppearances();
        }
        queries = new QueryWindow(services.queries(), sender, limits);
        recipient = new MessageService.Recipient(actor, login.position(), sender::trySendMessage);
        if (sender.getFeatures().contains(Feature.MESSAGES)) {
            services.messages().addRecipient(recipient);
        }
        stamps = sender.getFeatures().contains(Feature.VIEW_STAMPS) ? startStamps(hello.getResume()) : null;
        sender.attachViews(viewer, presence, stamps, login.isFromOtherHistory());
        if (sender.getFeatures().contains(Feature.CONTENT)) {
            sendContent();
        }
        services.router().getContent().addListener(contentListener);
        if (movement.hasPendingTeleport()) {
            sendCorrection();
        } else if (playerRecord.findPendingTeleport() != null) {
            saveCompletedTeleport();
        }
        positionSaver.saveIfDistant();
    }

    long getLastCompletedNumber() {
        return edits.getLastCompletedNumber();
    }

    /** Until this call, only the nearest chunks are loaded. */
    void loadWholeView(Runnable onLoaded) {
        if (viewer == null) {
            onLoaded.run();
        } else {
            viewer.loadWholeView(onLoaded);
        }
    }

    void savePositionIfOld() {
        positionSaver.saveIfOld();
    }

    void applyTeleport(Teleport teleport) {
        if (movement.tryApplyTeleport(teleport)) {
            sendCorrection();
            publishPosition();
        }
    }

    void setVisible(boolean isVisible) {
        services.presence().setVisible(presence, isVisible);
    }

    /**
     * Loads what a move and an edit use into the processor's cache. These reads overlap, whereas the handlers would wait
     * for one object after another. The result is meaningless.
     */
    long prefetchState() {
        Actor actor = movement.getActor();
        return edits.prefetchState()
                + actor.position().x()
                + actor.permissions().size()
                + deferredFrames.prefetchQueue()
                + positionSaver.prefetchPosition()
                + presence.getPlayerId()
                + (viewer == null ? 0 : viewer.prefetchCenter());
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
        if (frame.getCorrectionNumber() != 0 && frame.hasMove()) {
            // Whether the move must wait depends on the acknowledgement.
            deferredFrames.addFrame(
                    ClientFrame.newBuilder()
                            .setCorrectionNumber(frame.getCorrectionNumber())
                            .build(),
                    nowNanos);
        }
        deferredFrames.addFrame(frame, nowNanos);
        if (frame.getPing()) {
            sender.startReply().setPong(true);
        }
    }

    /** A blocked move waits for chunks that are loading, and for the player's earlier edits, which may clear its way. */
    @Override
    public boolean mustWait(DeferredFrames.Arrival arrival) {
        if (arrival.frame().hasMove() && edits.awaitsAnyResend() && movement.isPathReplayed()) {
            // From a saved position beyond that edit's origin, a resuming client may have no path back to it.
            return true;
        }
        return arrival.frame().hasMove()
                && (edits.hasUnansweredEdits() || !movement.hasBlocksAt(sender.getReplyPosition()))
                && movement.isMoveBlocked(services.clampPosition(arrival.frame().getMove()), arrival.arrivalNanos());
    }

    @Override
    public ClientFrame handleResends(ClientFrame frame) throws RefusalException {
        ClientFrame.Builder rest = frame.toBuilder().clearEdits();
        for (Edit edit : frame.getEditsList()) {
            if (edits.awaitsResend(edit.getSequenceNumber())) {
                handleEdit(edit, services.loop().getMonotonicNanos());
            } else {
                rest.addEdits(edit);
            }
        }
        return rest.build();
    }

    @Override
    public void handleRequests(DeferredFrames.Arrival arrival) throws RefusalException {
        long nowNanos = services.loop().getMonotonicNanos();
        ClientFrame frame = arrival.frame();
        boolean hadPendingTeleport = movement.hasPendingTeleport();
        movement.acknowledgeCorrection(frame.getCorrectionNumber());
        if (frame.hasMove() && !movement.awaitsAcknowledgement()) {
            handleMove(frame.getMove(), arrival.arrivalNanos());
        }
        if (hadPendingTeleport && !movement.hasPendingTeleport()) {
            saveCompletedTeleport();
        }
        if (frame.getMoveNumber() != 0 && sender.getFeatures().contains(Feature.PREDICTION)) {
            sender.startDelayedReply()
                    .setMoveReply(MoveReply.newBuilder()
                            .setMoveNumber(frame.getMoveNumber())
                            .setPosition(
                                    WireValues.toPosition(movement.getActor().position())));
        }
        if (frame.hasCachedChunks()) {
            addCachedChunks(frame.getCachedChunks());
        }
        if (frame.hasViewRadiusChunks()
                && viewer != null
                && sender.getFeatures().contains(Feature.VIEW_RADIUS)) {
            int radius = services.limitViewRadius(frame.getViewRadiusChunks());
            viewer.setRadius(radius);
            presence.setViewRadius(radius);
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
        if (frame.hasEntityContainers()) {
            requestEntityContainers(frame.getEntityContainers().getEntityIdsList());
        }
        for (Edit edit : frame.getEditsList()) {
            handleEdit(edit, nowNanos);
        }
        for (int index = 0; index < frame.getQueriesCount(); index++) {
            queries.handleQuery(frame.getQueries(index), movement.getActor(), nowNanos);
        }
        if (frame.hasPose()) {
            setPose(frame.getPose());
        }
    }

    /** Ends the views and the periodic saves. */
    void close() {
        deferredFrames.close();
        if (viewer != null) {
            viewer.close();
        }
        if (stamps != null) {
            stamps.close();
        }
        services.router().getContent().removeListener(contentListener);
        services.presence().removePlayer(presence);
        services.messages().removeRecipient(recipient);
        positionSaver.close();
    }

    /** Returns the last save of the position, which also ends the session. */
    PlayerUpdate prepareLogout() {
        return positionSaver.prepareSave(services.clusterVersion().getAsInt() >= EntityState.CLUSTER_VERSION, false);
    }

    /** Returns a save after which the client's next login continues the session, if the cluster version has that. */
    Optional<PlayerUpdate> prepareMove() {
        return services.keepsSessions() ? Optional.of(positionSaver.prepareSave(false, true)) : Optional.empty();
    }

    private void setPose(Pose pose) throws RefusalException {
        Optional<String> exceededLimit = RequestLimits.findExceededLimit(pose);
        if (exceededLimit.isPresent()) {
            throw RefusalException.createLimitExceeded(exceededLimit.get());
        }
        presence.setPose(pose);
    }

    private StampWriter startStamps(boolean isResumed) {
        ViewAge viewAge = viewer == null ? null : new ViewAge(services.views(), viewer, isResumed);
        return new StampWriter(
                services.loop(), services.router().getDeadlineClock(), viewAge, sender::requestDelayedFlush);
    }

    private void handleEdit(Edit edit, long nowNanos) throws RefusalException {
        BlockPosition position = edits.handleEdit(edit, movement, nowNanos);
        if (position != null) {
            positionSaver.recordEdit(position);
        }
    }

    private void handleMove(Position target, long arrivalNanos) {
        movement.moveToward(services.clampPosition(target), arrivalNanos);
        if (!movement.getActor().position().equals(services.findPosition(target))) {
            sendCorrection();
        }
        publishPosition();
    }

    /** Until this request has run, a worker rejects edits from other positions than the destination. */
    private void saveCompletedTeleport() {
        positionSaver.savePosition(() -> {});
    }

    /** A deployment may have enabled the movement check, under which unsaved moves cannot be repeated. */
    private void applyContent() {
        if (sender.getFeatures().contains(Feature.CONTENT)) {
            sendContent();
        }
        positionSaver.scheduleSaveIfMoved();
    }

    private void sendContent() {
        sender.startReply().setContent(services.router().getContent().getMessage());
    }

    private void sendCorrection() {
        movement.addCorrection(sender.startReply());
    }

    private void publishPosition() {
        Actor actor = movement.getActor();
        presence.setPosition(actor.position());
        services.messages().moveRecipient(recipient, actor);
        if (viewer != null && viewer.moveActor(actor)) {
            sender.requestImmediateFlush();
        }
        positionSaver.saveIfDistant();
    }

    private void addCachedChunks(CachedChunks offer) throws RefusalException {
        int count = offer.getVersionsCount();
        if (offer.getChunkXsCount() != count
                || offer.getChunkZsCount() != count
                || offer.getChecksumsCount() != count) {
            throw RefusalException.createMalformed(
                    "the lists of cached_chunks differ in length: chunk_xs=%d chunk_zs=%d versions=%d checksums=%d"
                            .formatted(
                                    offer.getChunkXsCount(),
                                    offer.getChunkZsCount(),
                                    count,
                                    offer.getChecksumsCount()));
        }
        if (offer.getBlockChecksumsCount() != 0 && offer.getBlockChecksumsCount() != count) {
            throw RefusalException.createMalformed(
                    "cached_chunks must have no block_checksums or one per chunk: block_checksums=%d versions=%d"
                            .formatted(offer.getBlockChecksumsCount(), count));
        }
        if (viewer == null || !viewer.tryAddCachedChunks(offer)) {
            throw RefusalException.createMalformed("cached_chunks answers no view_area: chunk_count=" + count);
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

    private void requestEntityContainers(List<Long> entityIds) throws RefusalException {
        if (entityIds.size() > RequestLimits.MAX_ENTITY_CONTAINERS) {
            throw RefusalException.createLimitExceeded("too many entity_containers: count=%d limit=%d"
                    .formatted(entityIds.size(), RequestLimits.MAX_ENTITY_CONTAINERS));
        }
        if (viewer != null) {
            viewer.requestEntityContainers(entityIds);
            sender.requestImmediateFlush();
        }
    }

    private void refuseContainer(Position position, String reason) {
        sender.startReply()
                .addContainerUpdates(
                        ContainerUpdate.newBuilder().setPosition(position).setCloseReason(reason));
    }
}
