package dev.wildhearth.simulator;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

public final class JavaSdkDriver implements SdkDriver, ClientListener {
    private final WildhearthClient client;
    private final WorldView view = new WorldView();
    private final Consumer<ServerFrame> frameConsumer;

    public JavaSdkDriver(PlayerTransport host, Transport transport, String token, Consumer<ServerFrame> frameConsumer) {
        this(host, transport, token, frameConsumer, _ -> List.of());
    }

    /** The listeners that {@code listenerFactory} creates for the view receive each frame after it. */
    public JavaSdkDriver(
            PlayerTransport host,
            Transport transport,
            String token,
            Consumer<ServerFrame> frameConsumer,
            Function<WorldView, List<ClientListener>> listenerFactory) {
        this.frameConsumer = frameConsumer;
        ClientSettings settings =
                ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(Duration.ofMinutes(10));
        ClientListener[] listeners = Stream.concat(Stream.of(view, this), listenerFactory.apply(view).stream())
                .toArray(ClientListener[]::new);
        client = new WildhearthClient(host, transport, host.context().random(), () -> token, settings, listeners);
        client.start();
    }

    @Override
    public void setViewRadius(int radiusChunks) {
        client.setViewRadiusChunks(radiusChunks);
    }

    @Override
    public void openContainer(Position position) {
        client.openContainer(position);
    }

    @Override
    public void closeContainer(Position position) {
        client.closeContainer(position);
    }

    @Override
    public PartState readBlock(Position position) {
        return new PartState(
                view.getChunkStatus(
                        position.getX() / BlockPosition.CHUNK_SIDE, position.getZ() / BlockPosition.CHUNK_SIDE),
                view.getBlock(position).orElse(0));
    }

    @Override
    public PartState readContainer(Position position) {
        return new PartState(
                view.getContainerStatus(position),
                countItems(view.getContainer(position).orElse(List.of())));
    }

    @Override
    public PartState readInventory() {
        return new PartState(view.getInventoryStatus(), countItems(view.getInventory()));
    }

    @Override
    public boolean hasStaleParts() {
        return view.hasStaleParts();
    }

    private static int countItems(List<Items> slots) {
        return slots.stream().mapToInt(Items::getCount).sum();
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
