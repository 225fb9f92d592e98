package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Welcome;
import java.time.Duration;

/** Keeps the gateway informed of the requested view radius, across reconnections. */
final class ViewRadius {
    /** Changes within this time, as from a slider, share one request. */
    private static final Duration REQUEST_DELAY = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final GatewayConnector connector;
    private int requestedChunks;
    private int sentChunks;
    private boolean canChange;
    private boolean isRequestScheduled;

    ViewRadius(Scheduler scheduler, GatewayConnector connector, int radiusChunks) {
        this.scheduler = scheduler;
        this.connector = connector;
        requestedChunks = radiusChunks;
    }

    void setRadius(int radiusChunks) {
        if (radiusChunks < 0) {
            throw new IllegalArgumentException("radiusChunks must be at least 0: radiusChunks=" + radiusChunks);
        }
        requestedChunks = radiusChunks;
        scheduleRequest();
    }

    int getRadius() {
        return requestedChunks;
    }

    /** Records that a login has requested the current radius. */
    void recordLogin() {
        sentChunks = requestedChunks;
    }

    void startConnection(Welcome welcome) {
        canChange = welcome.getFeaturesList().contains(Feature.VIEW_RADIUS);
        scheduleRequest();
    }

    private void scheduleRequest() {
        if (!isRequestScheduled && requestedChunks != sentChunks) {
            isRequestScheduled = true;
            scheduler.schedule(REQUEST_DELAY, this::sendRequest);
        }
    }

    private void sendRequest() {
        isRequestScheduled = false;
        if (!connector.isLoggedIn() || requestedChunks == sentChunks) {
            return;
        }
        if (!canChange) {
            connector.reconnectWithoutJitter("this gateway changes the view radius only at a login");
        } else if (connector.prepareToSend()) {
            sentChunks = requestedChunks;
            connector.sendFrame(
                    ClientFrame.newBuilder().setViewRadiusChunks(sentChunks).build());
        } else {
            scheduleRequest();
        }
    }
}
