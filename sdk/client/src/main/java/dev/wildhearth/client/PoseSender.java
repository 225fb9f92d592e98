package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Pose;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.time.Duration;

/** Keeps the gateway informed of the player's pose, across reconnections. */
final class PoseSender {
    /** Changes within this time, as from each rendered frame, share one request. */
    private static final Duration REQUEST_DELAY = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final GatewayConnector connector;
    private Pose pose = Pose.getDefaultInstance();
    private Pose sentPose = pose;
    private boolean isSupported;
    private boolean isRequestScheduled;

    PoseSender(Scheduler scheduler, GatewayConnector connector) {
        this.scheduler = scheduler;
        this.connector = connector;
    }

    void setPose(Pose newPose) {
        RequestLimits.findExceededLimit(newPose).ifPresent(limit -> {
            throw new IllegalArgumentException(limit);
        });
        pose = newPose;
        scheduleRequest();
    }

    void startConnection(Welcome welcome) {
        isSupported = welcome.getFeaturesList().contains(Feature.APPEARANCE);
        sentPose = Pose.getDefaultInstance();
        scheduleRequest();
    }

    private void scheduleRequest() {
        if (!isRequestScheduled && !pose.equals(sentPose)) {
            isRequestScheduled = true;
            scheduler.schedule(REQUEST_DELAY, this::sendRequest);
        }
    }

    private void sendRequest() {
        isRequestScheduled = false;
        if (connector.isLoggedIn() && isSupported) {
            if (connector.prepareToSend()) {
                sentPose = pose;
                connector.sendFrame(ClientFrame.newBuilder().setPose(pose).build());
            }
            scheduleRequest();
        }
    }
}
