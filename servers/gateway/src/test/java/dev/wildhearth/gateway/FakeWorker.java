package dev.wildhearth.gateway;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Teleport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Commits requests directly to a {@link FakeLog}. It rejects edits with {@link #REJECTED_ACTION} and saves all others. */
final class FakeWorker {
    static final int REJECTED_ACTION = 99;

    final SimulatedNode node;
    final NodeId nodeId;
    final List<PlayerRequest.Edit> receivedEdits = new ArrayList<>();
    int editMessageCount;

    /** Returns the reply that replaces running an edit, or null to run it. */
    Function<PlayerRequest.Edit, PlayerReply> interceptor = _ -> null;

    /** The value in every reply, or 0 for none. */
    long deadlineClockMillis;

    /** Whether the worker cannot commit, and so answers only pings. */
    boolean isStalled;

    int extraCost;

    /** Reported as the standing queue, and as the wait of each edit. */
    int queueDelayMicros;

    Duration replyDelay = Duration.ZERO;

    private final FakeLog log;

    FakeWorker(Simulation simulation, NodeId nodeId, FakeLog log) {
        this.node = simulation.addNode(nodeId);
        this.nodeId = nodeId;
        this.log = log;
        start();
    }

    void start() {
        node.start().network().listen(EditProtocol.PROTOCOL, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(EditProtocol.Requests message) {
                if (isStalled) {
                    if (message.requests().isEmpty()) {
                        connection.send(EditProtocol.Replies.STALLED);
                    }
                    return;
                }
                editMessageCount += message.requests().stream().anyMatch(PlayerRequest.Edit.class::isInstance) ? 1 : 0;
                var replies = new EditProtocol.Replies(
                        message.requests().stream()
                                .map(FakeWorker.this::runRequest)
                                .toList(),
                        false,
                        queueDelayMicros,
                        deadlineClockMillis);
                if (replyDelay.isZero()) {
                    connection.send(replies);
                } else {
                    node.getContext().loop().schedule(replyDelay, () -> connection.send(replies));
                }
            }

            @Override
            public void onClose() {}
        });
    }

    private PlayerReply runRequest(PlayerRequest request) {
        PlayerRecord player = log.getPlayer(request.playerId());
        long requestId = request.requestId();
        return switch (request) {
            case PlayerRequest.Login login
            when login.expectedEpoch() != player.getEpoch() ->
                new PlayerReply.EpochMismatch(requestId, player.getEpoch());
            case PlayerRequest.Login login
            when !login.isResume() || login.clientId() == player.getClientId() -> {
                log.commit(
                        player.getId(),
                        new Mutation.SetConnection(player.getEpoch() + 1, login.clientId()),
                        login.travelOrigin());
                yield new PlayerReply.LoggedIn(
                        requestId, player.getEpoch(), player.getLastSequenceNumber(), log.getPosition());
            }
            case PlayerRequest.SavePosition save
            when save.epoch() == player.getEpoch() -> {
                log.commit(
                        player.getId(),
                        new Mutation.SetPosition(save.travelOrigin().position()),
                        save.travelOrigin());
                Teleport teleport = player.findPendingTeleport();
                if (teleport != null && teleport.number() == save.teleportNumber()) {
                    log.commit(player.getId(), new Mutation.SetCustomData(Teleport.DATA_KEY, new byte[0]));
                }
                yield new PlayerReply.LoggedOut(requestId);
            }
            case PlayerRequest.Inquiry _ -> new PlayerReply.InquiryResult(requestId, false);
            case PlayerRequest.Edit edit when edit.epoch() == player.getEpoch() -> runEdit(edit, player);
            default -> new PlayerReply.Superseded(requestId, player.getClientId());
        };
    }

    private PlayerReply runEdit(PlayerRequest.Edit edit, PlayerRecord player) {
        receivedEdits.add(edit);
        PlayerReply interceptedReply = interceptor.apply(edit);
        if (interceptedReply != null) {
            return interceptedReply;
        }
        if (edit.sequenceNumber() > player.getLastSequenceNumber() + 1) {
            return new PlayerReply.Retry(edit.requestId());
        }
        if (edit.sequenceNumber() > player.getLastSequenceNumber()) {
            Outcome outcome = edit.actionId() == REJECTED_ACTION
                    ? new Outcome(Outcome.Status.REJECTED, "not allowed")
                    : edit.preconditions().originRefusal().orElse(Outcome.SAVED);
            log.commit(
                    player.getId(),
                    new Mutation.RecordOutcome(edit.sequenceNumber(), outcome),
                    new Mutation.SetPosition(edit.actor().position()));
        }
        return new PlayerReply.Completed(
                edit.requestId(),
                player.findOutcome(edit.sequenceNumber()).orElseThrow(),
                log.getPosition(),
                queueDelayMicros,
                extraCost);
    }
}
