package dev.wildhearth.simulator;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import java.time.Duration;
import java.util.function.Consumer;

final class JavaSdkDriver implements SdkDriver, ClientListener {
    private final WildhearthClient client;
    private final Consumer<ServerFrame> frameConsumer;

    JavaSdkDriver(PlayerTransport host, Transport transport, String token, Consumer<ServerFrame> frameConsumer) {
        this.frameConsumer = frameConsumer;
        ClientSettings settings =
                ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(Duration.ofMinutes(10));
        client = new WildhearthClient(host, transport, host.context().random(), () -> token, settings, this);
        client.start();
    }

    @Override
    public void moveTo(Position position) {
        client.moveTo(position);
    }

    @Override
    public void submitEdit(Action action, Consumer<EditResult> callback) {
        client.submit(action, callback);
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        frameConsumer.accept(frame);
    }

    @Override
    public void onClosed(Disconnect cause) {
        throw new AssertionError("the client closed: cause=" + cause);
    }
}
