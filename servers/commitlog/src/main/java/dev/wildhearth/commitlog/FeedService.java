package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.FeedMessage;
import dev.wildhearth.cluster.log.FeedRequest;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves applied, and so committed, records to stores. It runs on followers as well as on the leader. */
final class FeedService {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedService.class);
    private static final Duration MIN_INTERVAL = Duration.ofMillis(8);

    /** Limits all replicas together to 20,000 messages per second, however many stores there are. */
    private static final Duration INTERVAL_PER_STORE = Duration.ofNanos(50_000);

    private final Server replica;
    private final LogStateMachine state;
    private final StorePositionGuard positionGuard;
    private final List<FeedSubscriber> subscribers = new ArrayList<>();
    private final Pacer pacer;

    FeedService(NodeContext context, Server replica, LogStateMachine state, StorePositionGuard positionGuard) {
        this.replica = replica;
        this.state = state;
        this.positionGuard = positionGuard;
        int storeCount = context.topology().getNodes(Role.CHUNKSTORE).size();
        long intervalNanos = Math.max(MIN_INTERVAL.toNanos(), INTERVAL_PER_STORE.toNanos() * storeCount);
        pacer = new Pacer(context.loop(), Duration.ofNanos(intervalNanos), this::sendRecords).withName("feed");
    }

    ConnectionHandler<FeedRequest> acceptConnection(Connection<FeedMessage> connection) {
        var subscriber = new FeedSubscriber(connection, state, positionGuard);
        if (replica.getState() == Server.State.SERVING) {
            subscribers.add(subscriber);
        } else {
            connection.close();
        }
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(FeedRequest request) {
                if (request instanceof FeedRequest.Follow follow
                        && (follow.partition() < 0
                                || follow.partition() >= state.getPartitions().getPartitionCount())) {
                    LOGGER.warn("unknown partition: peer={} partition={}", connection.getPeer(), follow.partition());
                    connection.close();
                    onClose();
                    return;
                }
                subscriber.handleRequest(request);
                requestSend();
            }

            @Override
            public void onClose() {
                subscribers.remove(subscriber);
            }
        };
    }

    void requestSend() {
        if (!subscribers.isEmpty()) {
            pacer.requestRun();
        }
    }

    void sendHeartbeats() {
        subscribers.forEach(FeedSubscriber::sendHeartbeatIfIdle);
    }

    private void sendRecords() {
        for (FeedSubscriber subscriber : subscribers) {
            if (subscriber.sendRecords()) {
                pacer.requestRun();
            }
        }
    }
}
