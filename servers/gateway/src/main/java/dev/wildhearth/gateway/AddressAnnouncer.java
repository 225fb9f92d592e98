package dev.wildhearth.gateway;

import dev.wildhearth.gateway.region.GatewayDirectory;
import dev.wildhearth.protocol.GatewayAddresses;
import dev.wildhearth.protocol.Hello;

/** Keeps one client's list of gateways current, so that it can continue after the removal of all that it first knew. */
final class AddressAnnouncer {
    private final GatewayDirectory directory;
    private final FrameSender sender;
    private boolean isRedirectable;
    private GatewayAddresses sentAddresses = GatewayAddresses.getDefaultInstance();

    AddressAnnouncer(GatewayDirectory directory, FrameSender sender) {
        this.directory = directory;
        this.sender = sender;
    }

    void applyHello(Hello hello) {
        isRedirectable = directory.isRedirectable(hello);
    }

    /** Must be called while the welcome is unsent. */
    void addToWelcome() {
        if (isRedirectable) {
            directory.refreshAddresses();
            sentAddresses = directory.getAddresses();
            sender.startReply().getWelcomeBuilder().addAllGatewayAddresses(sentAddresses.getAddressesList());
        }
    }

    /** Adds the addresses to the next frame, unless the client has the current ones. */
    void sendIfChanged() {
        if (isRedirectable && !directory.getAddresses().equals(sentAddresses)) {
            sentAddresses = directory.getAddresses();
            sender.startDelayedReply().setGatewayAddresses(sentAddresses);
        }
    }
}
