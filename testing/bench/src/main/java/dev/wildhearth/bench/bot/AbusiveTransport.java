package dev.wildhearth.bench.bot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Scheduler;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.Connection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a player who ignores the gateway's requests: it disregards the rate limits, connects again after every
 * refusal, and asks for its whole view at each login. The SDK above it still numbers and resends edits, so its history can be checked.
 */
final class AbusiveTransport implements Transport {
    /** Holds the frame, so that only a shard with such players builds it. */
    private static final class UnknownFields {
        /** Each takes four bytes, so the frame is just below the limit of 128 KiB. */
        private static final int FIELD_COUNT = 32_500;

        private static final int FIRST_FIELD_NUMBER = 20_000;
        static final ClientFrame FRAME = createFrame();

        private static ClientFrame createFrame() {
            var bytes = new ByteArrayOutputStream();
            CodedOutputStream output = CodedOutputStream.newInstance(bytes);
            try {
                for (int index = 0; index < FIELD_COUNT; index++) {
                    output.writeBool(FIRST_FIELD_NUMBER + index, true);
                }
                output.flush();
                return ClientFrame.parseFrom(bytes.toByteArray());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private static final Duration ANONYMOUS_CONNECTION_DURATION = Duration.ofSeconds(1);

    private final Transport sockets;
    private final Scheduler scheduler;
    private @Nullable Link currentLink;

    AbusiveTransport(Transport sockets, Scheduler scheduler) {
        this.sockets = sockets;
        this.scheduler = scheduler;
    }

    @Override
    public int getGatewayCount() {
        return sockets.getGatewayCount();
    }

    @Override
    public Connection connect(int gatewayIndex, Handler handler) {
        currentLink = new Link(gatewayIndex, handler);
        return currentLink;
    }

    /** Sends a frame of unknown fields. The player must be logged in. */
    void sendUnknownFields() {
        requireNonNull(currentLink).send(UnknownFields.FRAME);
    }

    /** Sends a frame of unknown fields on another connection, which never logs in. */
    void sendUnknownFieldsAnonymously(int gatewayIndex) {
        var handler = new AnonymousHandler();
        handler.connection = sockets.connect(gatewayIndex, handler);
        scheduler.schedule(ANONYMOUS_CONNECTION_DURATION, handler.connection::close);
    }

    private static final class AnonymousHandler implements ReceivedFrameHandler {
        @Nullable
        Connection connection;

        @Override
        public void onOpen() {
            requireNonNull(connection).send(UnknownFields.FRAME);
        }

        @Override
        public void onFrameReceived(ReceivedFrame frame) {}

        @Override
        public void onClose(String reason) {}
    }

    private final class Link implements Connection, ReceivedFrameHandler {
        private final Handler handler;
        private final Connection socket;

        Link(int gatewayIndex, Handler handler) {
            this.handler = handler;
            socket = sockets.connect(gatewayIndex, this);
        }

        @Override
        public void send(ClientFrame frame) {
            socket.send(
                    frame.hasHello()
                            ? frame.toBuilder()
                                    .setHello(frame.getHello().toBuilder().clearKnownChunks())
                                    .build()
                            : frame);
        }

        @Override
        public void close() {
            socket.close();
        }

        @Override
        public void onOpen() {
            handler.onOpen();
        }

        @Override
        public void onFrameReceived(ReceivedFrame frame) {
            if (frame.getOtherFields().hasDisconnect()) {
                handler.onClose(frame.getOtherFields().getDisconnect().getMessage());
            } else if (frame.getOtherFields().hasWelcome()) {
                ServerFrame.Builder withoutLimit = frame.toMessage().toBuilder();
                withoutLimit.getWelcomeBuilder().clearRequestLimit().clearEditLimit();
                handler.onFrame(withoutLimit.build(), frame.getSizeBytes());
            } else {
                handler.onFrameReceived(frame);
            }
        }

        @Override
        public void onClose(String reason) {
            handler.onClose(reason);
        }
    }
}
