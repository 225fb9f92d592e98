package dev.wildhearth.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import java.io.BufferedWriter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the TypeScript SDK on the simulation's clock and network. See sdk/client-typescript/test/simulated-host.ts. */
public final class TypeScriptSdkHost implements SdkDriver.Factory, AutoCloseable {
    private static final Map<String, EditResult.Status> STATUSES = Map.of(
            "saved", EditResult.Status.SAVED,
            "rejected", EditResult.Status.REJECTED,
            "expired", EditResult.Status.EXPIRED,
            "notSent", EditResult.Status.NOT_SENT,
            "unknown", EditResult.Status.UNKNOWN);

    private final Process process;
    private final Simulation simulation;
    private final List<Client> clients = new ArrayList<>();
    private final List<Transport.Connection> connections = new ArrayList<>();
    private final List<Consumer<EditResult>> callbacks = new ArrayList<>();

    /** The answer to the last read. */
    private SdkDriver.PartState partState;

    public TypeScriptSdkHost(Simulation simulation) throws IOException {
        this.simulation = simulation;
        String seed = Integer.toString(simulation.getRandom().nextInt());
        process = new ProcessBuilder("node", "--import", "tsx", "sdk/client-typescript/test/simulated-host.ts", seed)
                .directory(new File("../.."))
                .redirectErrorStream(true)
                .start();
    }

    @Override
    public SdkDriver startClient(
            PlayerTransport host, Transport transport, String token, Consumer<ServerFrame> onFrame) {
        clients.add(new Client(transport, onFrame));
        runCommand("start", token);
        return clients.getLast();
    }

    @Override
    public void close() {
        process.destroy();
    }

    private void runCommand(Object... fields) {
        long nowMillis = Duration.ofNanos(simulation.getNowNanos()).toMillis();
        try {
            BufferedWriter writer = process.outputWriter(UTF_8);
            writer.write(
                    Stream.of(fields).map(String::valueOf).collect(Collectors.joining("\t", nowMillis + "\t", "\n")));
            writer.flush();
            for (String event : readEvents()) {
                handleEvent(event.split("\t", -1));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> readEvents() throws IOException {
        var events = new ArrayList<String>();
        while (true) {
            String line = process.inputReader(UTF_8).readLine();
            if (line == null) {
                throw new IOException("Node.js exited: output=" + String.join("\n", events));
            }
            if (line.equals("done")) {
                return events;
            }
            events.add(line);
        }
    }

    private void handleEvent(String[] fields) throws IOException {
        switch (fields[0]) {
            case "schedule" ->
                simulation.schedule(Duration.ofMillis(Long.parseLong(fields[2])), () -> runCommand("timer", fields[1]));
            case "connect" -> {
                Transport transport = clients.get(Integer.parseInt(fields[1])).transport;
                int gatewayIndex = Integer.parseInt(fields[2]) % transport.getGatewayCount();
                connections.add(transport.connect(gatewayIndex, new EventForwarder(connections.size())));
            }
            case "send" ->
                connections
                        .get(Integer.parseInt(fields[1]))
                        .send(ClientFrame.parseFrom(Base64.getDecoder().decode(fields[2])));
            case "close" -> connections.get(Integer.parseInt(fields[1])).close();
            case "frame" ->
                clients.get(Integer.parseInt(fields[1]))
                        .frameConsumer
                        .accept(ServerFrame.parseFrom(Base64.getDecoder().decode(fields[2])));
            case "part" ->
                partState = new SdkDriver.PartState(
                        PartStatus.valueOf(fields[1].toUpperCase(Locale.ROOT)), Integer.parseInt(fields[2]));
            case "result" ->
                callbacks
                        .get(Integer.parseInt(fields[1]))
                        .accept(new EditResult(STATUSES.get(fields[2]), 0, fields[3], 0));
            default -> throw new AssertionError("unexpected output of Node.js: line=" + String.join(" ", fields));
        }
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private final class Client implements SdkDriver {
        private final int clientIndex = clients.size();
        private final Transport transport;
        private final Consumer<ServerFrame> frameConsumer;

        Client(Transport transport, Consumer<ServerFrame> frameConsumer) {
            this.transport = transport;
            this.frameConsumer = frameConsumer;
        }

        @Override
        public void setViewRadius(int radiusChunks) {
            runCommand("set-radius", clientIndex, radiusChunks);
        }

        @Override
        public void openContainer(Position position) {
            runPositionCommand("open-container", position);
        }

        @Override
        public void closeContainer(Position position) {
            runPositionCommand("close-container", position);
        }

        @Override
        public PartState readBlock(Position position) {
            runPositionCommand("read-block", position);
            return partState;
        }

        @Override
        public PartState readContainer(Position position) {
            runPositionCommand("read-container", position);
            return partState;
        }

        @Override
        public PartState readInventory() {
            runCommand("read-inventory", clientIndex);
            return partState;
        }

        @Override
        public boolean hasStaleParts() {
            runCommand("read-view", clientIndex);
            return !partState.isCurrent();
        }

        @Override
        public void moveTo(Position position) {
            runPositionCommand("move", position);
        }

        private void runPositionCommand(String command, Position position) {
            runCommand(command, clientIndex, position.getX(), position.getY(), position.getZ());
        }

        @Override
        public void submitEdit(Action action, Consumer<EditResult> callback) {
            callbacks.add(callback);
            runCommand(
                    "edit",
                    clientIndex,
                    callbacks.size() - 1,
                    action.actionId(),
                    encodeBytes(action.payload().toByteArray()));
        }
    }

    private final class EventForwarder implements Transport.Handler {
        private final int connectionIndex;

        EventForwarder(int connectionIndex) {
            this.connectionIndex = connectionIndex;
        }

        @Override
        public void onOpen() {
            runCommand("open", connectionIndex);
        }

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            runCommand("receive", connectionIndex, encodeBytes(frame.toByteArray()));
        }

        @Override
        public void onClose(String reason) {
            runCommand("close", connectionIndex);
        }
    }
}
