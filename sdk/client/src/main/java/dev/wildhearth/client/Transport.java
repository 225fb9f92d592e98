package dev.wildhearth.client;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ServerFrame;
import java.util.Optional;

/** Opens connections to gateways. All calls and callbacks run on the client's {@link Scheduler}. */
public interface Transport {
    /** An ordered, reliable stream of frames in each direction. */
    interface Connection {
        /** Sends {@code frame}. Legal only after {@link Handler#onOpen}. */
        void send(ClientFrame frame);

        /** Suspends or resumes reading from the socket. A transport without flow control ignores this. */
        default void setReading(boolean isReading) {}

        /** Limits what the operating system buffers, so that the gateway notices a slow reader. Call it before {@code onOpen}. */
        default void setReceiveBufferBytes(int byteCount) {}

        void close();
    }

    /** The events of one connection. None is delivered before {@link Transport#connect} has returned. */
    interface Handler {
        void onOpen();

        /** Delivers a frame whose encoded size was {@code frameBytes}. */
        void onFrame(ServerFrame frame, int frameBytes);

        /** Delivers a frame that is not parsed yet, in place of {@link #onFrame}. */
        default void onFrameReceived(ReceivedFrame frame) {
            onFrame(frame.toMessage(), frame.getSizeBytes());
        }

        /** Reports that bytes of a frame have arrived, which need not complete it. */
        default void onBytesReceived() {}

        /**
         * Reports a WebSocket ping, by which the gateway measures the link. A handler that delays frames delays
         * {@code pongSender} likewise.
         */
        default void onPing(Runnable pongSender) {
            pongSender.run();
        }

        /** Reports that the connection ended or could not be opened. */
        void onClose(String reason);
    }

    /** A handler that needs no parsed frames. */
    interface ReceivedFrameHandler extends Handler {
        @Override
        void onFrameReceived(ReceivedFrame frame);

        @Override
        default void onFrame(ServerFrame frame, int frameBytes) {
            onFrameReceived(ReceivedFrame.of(frame));
        }
    }

    /** Returns the number of gateways that the transport was given. */
    int getGatewayCount();

    /** Lets clients learn further gateways and follow redirects. Without it, they use only the given ones. */
    default Optional<AddressBook> findAddressBook() {
        return Optional.empty();
    }

    Connection connect(int gatewayIndex, Handler handler);
}
