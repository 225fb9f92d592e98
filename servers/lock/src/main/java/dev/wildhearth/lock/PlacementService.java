package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.lock.planner.PlanInput;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Role;
import java.util.LinkedHashSet;
import java.util.Set;

/** Serves the {@link PlacementProtocol}, for one leadership term. */
final class PlacementService implements LockState.Observer {
    private final ReplicaContext context;
    private final PlanningService planning;
    private final Set<Connection<PlacementProtocol.Update>> subscribers = new LinkedHashSet<>();

    PlacementService(ReplicaContext context, PlanningService planning) {
        this.context = context;
        this.planning = planning;
    }

    ConnectionHandler<PlacementProtocol.Request> acceptConnection(Connection<PlacementProtocol.Update> connection) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(PlacementProtocol.Request request) {
                switch (request) {
                    case PlacementProtocol.Subscribe subscribe -> {
                        subscribers.add(connection);
                        if (connection.getPeer().role() != Role.ADMIN
                                && subscribe.knownVersion()
                                        > context.state().placement.getVersion()) {
                            context.reportLostState(subscribe.knownVersion());
                        }
                        context.state()
                                .placement
                                .getUpdatesAfter(subscribe.knownVersion())
                                .forEach(update -> connection.send(
                                        update.withRollout(context.state().getRollout())));
                    }
                    case PlacementProtocol.ActivatePlugins(long number, String version, String previousVersion) -> {
                        if (connection.getPeer().role() == Role.ADMIN) {
                            context.proposeCommand(new LockCommand.ActivatePlugins(number, version, previousVersion));
                        }
                    }
                    case PlacementProtocol.AcknowledgeRollout(long number, SessionId sessionId) ->
                        context.state()
                                .sessions
                                .findSession(sessionId)
                                .filter(session -> session.getWorker().equals(connection.getPeer()))
                                .ifPresent(_ ->
                                        context.proposeCommand(new LockCommand.AcknowledgeRollout(number, sessionId)));
                    case PlacementProtocol.GatewayReport report -> {
                        if (connection.getPeer().role() == Role.GATEWAY) {
                            planning.recordInput(new PlanInput.GatewayLoad(
                                    connection.getPeer(), report, context.getMonotonicNanos()));
                        }
                    }
                }
            }

            @Override
            public void onClose() {
                subscribers.remove(connection);
                if (connection.getPeer().role() == Role.GATEWAY) {
                    planning.recordInput(new PlanInput.GatewayDisconnection(connection.getPeer()));
                }
            }
        };
    }

    @Override
    public void onPlacementChanged(PlacementProtocol.Update update) {
        subscribers.forEach(subscriber ->
                subscriber.send(subscriber.getPeer().role() == Role.GATEWAY ? update : update.withoutGatewayPlan()));
    }
}
