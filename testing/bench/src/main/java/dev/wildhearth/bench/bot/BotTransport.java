package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.client.AddressBook;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.runtime.Connection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies a group's {@code client} options to one bot's connections, below the SDK. */
final class BotTransport implements Transport {
    /** By default the kernel buffers megabytes for a slow reader, and no back-pressure reaches the gateway. */
    private static final int SLOW_READER_BUFFER_BYTES = 32 << 10;

    private static final int MAX_DUPLICATE_DELAY_MILLIS = 100;

    /** A downlink that has this much queued takes no more from the socket. */
    private static final long DOWNLINK_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Transport sockets;
    private final BotScheduler scheduler;
    private final ReceivedFrame delayedFrame;
    private final Group.Client options;
    private final RandomGenerator random;
    private final long oneWayDelayNanos;
    private final double downlinkBytesPerSecond;
    private final boolean isSlowReader;

    private @Nullable Link currentLink;
    private boolean isMisbehaving;
    private Consumer<ClientFrame> sendListener = _ -> {};

    BotTransport(
            Transport sockets,
            BotScheduler scheduler,
            ReceivedFrame delayedFrame,
            Player player,
            RandomGenerator random) {
        this.sockets = sockets;
        this.scheduler = scheduler;
        this.delayedFrame = delayedFrame;
        options = player.group().client();
        this.random = random;
        oneWayDelayNanos = (long) (options.roundTripMillis().drawValue(random) * 1e6 / 2);
        downlinkBytesPerSecond = options.downlinkBytesPerSecond().drawValue(random);
        isSlowReader = player.kind() == ClientKind.SLOW_READER;
    }

    int getCurrentGatewayIndex() {
        return currentLink == null ? 0 : currentLink.gatewayIndex;
    }

    boolean isSlowReader() {
        return isSlowReader;
    }

    /** {@code listener} gets each frame of the SDK before it is sent. */
    void setSendListener(Consumer<ClientFrame> listener) {
        sendListener = listener;
    }

    /** Enables every option except the round trip and the downlink rate, which always apply. */
    void setMisbehaving(boolean isEnabled) {
        isMisbehaving = isEnabled;
        if (isEnabled && isSlowReader && options.slowReader().stallSeconds() > 0) {
            scheduleStall(random.nextDouble() * options.slowReader().stallPeriodSeconds());
        }
        if (currentLink != null) {
            currentLink.resumeReadingIfDue();
        }
    }

    /** Makes the next close of the current connection silent: the gateway sees neither a FIN nor a reset. */
    void leaveHalfOpen() {
        if (currentLink != null) {
            currentLink.closesSilently = true;
        }
    }

    @Override
    public Optional<AddressBook> findAddressBook() {
        return sockets.findAddressBook();
    }

    @Override
    public int getGatewayCount() {
        return sockets.getGatewayCount();
    }

    @Override
    public Connection connect(int gatewayIndex, Handler handler) {
        return new Link(gatewayIndex, handler);
    }

    private void scheduleStall(double delaySeconds) {
        scheduler.schedule(Duration.ofNanos((long) (delaySeconds * 1e9)), () -> {
            if (isMisbehaving) {
                if (currentLink != null) {
                    currentLink.suspendReading(options.slowReader().stallSeconds());
                }
                scheduleStall(options.slowReader().stallPeriodSeconds());
            }
        });
    }

    private boolean drawEvent(double probability) {
        return isMisbehaving && probability > 0 && random.nextDouble() < probability;
    }

    private void runAfterDelay(Runnable task) {
        if (oneWayDelayNanos == 0) {
            scheduler.runTask(task);
        } else {
            scheduler.scheduleAt(scheduler.getMonotonicNanos() + oneWayDelayNanos, task);
        }
    }

    private final class Link implements Connection, ReceivedFrameHandler {
        private final int gatewayIndex;
        private final Handler handler;
        private final Connection socket;
        private long resumeReadingNanos = scheduler.getMonotonicNanos();
        private boolean closesSilently;

        /** When the downlink has carried all frames that were read. */
        private long downlinkIdleNanos = resumeReadingNanos;

        Link(int gatewayIndex, Handler handler) {
            this.gatewayIndex = gatewayIndex;
            this.handler = handler;
            socket = sockets.connect(gatewayIndex, this);
            if (isSlowReader || downlinkBytesPerSecond > 0) {
                socket.setReceiveBufferBytes(SLOW_READER_BUFFER_BYTES);
            }
        }

        @Override
        public void send(ClientFrame frame) {
            if (frame.hasHello() && !frame.getHello().getIsStandby()) {
                currentLink = this;
            }
            sendListener.accept(frame);
            runAfterDelay(() -> socket.send(frame));
            for (Edit edit : frame.getEditsList()) {
                if (drawEvent(options.duplicateSendProbability())) {
                    ClientFrame duplicate =
                            ClientFrame.newBuilder().addEdits(edit).build();
                    scheduler.schedule(
                            Duration.ofMillis(random.nextInt(MAX_DUPLICATE_DELAY_MILLIS)),
                            () -> runAfterDelay(() -> socket.send(duplicate)));
                }
            }
        }

        @Override
        public void close() {
            if (closesSilently) {
                socket.setReading(false);
                scheduler.schedule(Group.Client.HALF_OPEN_DURATION, socket::close);
            } else {
                runAfterDelay(socket::close);
            }
        }

        @Override
        public void onOpen() {
            // TCP, TLS and the WebSocket upgrade each take one round trip.
            scheduler.scheduleAt(scheduler.getMonotonicNanos() + 6 * oneWayDelayNanos, handler::onOpen);
        }

        @Override
        public void onFrameReceived(ReceivedFrame frame) {
            if (isSlowReader && isMisbehaving && options.slowReader().bytesPerSecond() > 0) {
                suspendReading(frame.getSizeBytes() / options.slowReader().bytesPerSecond());
            }
            if (downlinkBytesPerSecond > 0) {
                queueOnDownlink(frame.getSizeBytes());
            }
            if (oneWayDelayNanos == 0 && downlinkBytesPerSecond == 0) {
                scheduler.runTask(() -> handler.onFrameReceived(frame));
            } else {
                byte[] encoding = frame.copyEncoding();
                deliverAfterQueue(() -> {
                    delayedFrame.decodeBytes(ByteBuffer.wrap(encoding));
                    handler.onFrameReceived(delayedFrame);
                });
            }
            scheduler.runDueTasks();
        }

        @Override
        public void onPing(Runnable pongSender) {
            deliverAfterQueue(() -> runAfterDelay(pongSender));
        }

        @Override
        public void onClose(String reason) {
            deliverAfterQueue(() -> handler.onClose(reason));
        }

        private void queueOnDownlink(int byteCount) {
            long nowNanos = scheduler.getMonotonicNanos();
            downlinkIdleNanos =
                    Math.max(downlinkIdleNanos, nowNanos) + (long) (1e9 * byteCount / downlinkBytesPerSecond);
            if (downlinkIdleNanos - nowNanos > DOWNLINK_QUEUE_NANOS) {
                socket.setReading(false);
                scheduler.scheduleAt(downlinkIdleNanos - DOWNLINK_QUEUE_NANOS, this::resumeReadingIfDue);
            }
        }

        private void deliverAfterQueue(Runnable event) {
            if (downlinkBytesPerSecond == 0) {
                runAfterDelay(event);
            } else {
                scheduler.scheduleAt(
                        Math.max(downlinkIdleNanos, scheduler.getMonotonicNanos()) + oneWayDelayNanos, event);
            }
        }

        void suspendReading(double durationSeconds) {
            resumeReadingNanos =
                    Math.max(resumeReadingNanos, scheduler.getMonotonicNanos()) + (long) (durationSeconds * 1e9);
            socket.setReading(false);
            scheduler.scheduleAt(resumeReadingNanos, this::resumeReadingIfDue);
        }

        void resumeReadingIfDue() {
            long nowNanos = scheduler.getMonotonicNanos();
            if ((isSlowReader || downlinkBytesPerSecond > 0)
                    && !closesSilently
                    && (!isMisbehaving || nowNanos >= resumeReadingNanos)
                    && downlinkIdleNanos - nowNanos <= DOWNLINK_QUEUE_NANOS) {
                socket.setReading(true);
            }
        }
    }
}
