package dev.wildhearth.gateway.websocket;

import dev.wildhearth.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Passes input and output between one I/O thread and the gateway's event loop, in batches. */
final class ThreadBridge {
    /** This many socket writes take a few milliseconds, so more would only wait in the queue. */
    private static final int SATURATION_COST = 256;

    private final io.netty.channel.EventLoop ioThread;
    private final EventLoop logicLoop;
    private final InputQueue inputQueue;
    private final OutputQueue outputQueue;

    /** The cost of the batches that the I/O thread has received and not finished. */
    private final AtomicInteger queuedCost = new AtomicInteger();

    /** Confined to the I/O thread, like the next three fields. */
    private final ByteBuffer plaintext = ByteBuffer.allocateDirect(DirectReader.MAX_RECORD_BYTES);

    private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(2 * OutputBatch.CAPACITY_BYTES);

    private final List<Runnable> controlTasks = new ArrayList<>();
    private List<Runnable> ordinaryTasks = new ArrayList<>();

    /** How long the latest batch waited for the I/O thread. */
    private volatile long outputDelayNanos;

    /** Confined to the event loop, like {@code urgentBatch}. */
    private @Nullable OutputBatch ordinaryBatch;

    private @Nullable OutputBatch urgentBatch;

    ThreadBridge(io.netty.channel.EventLoop ioThread, EventLoop logicLoop) {
        this.ioThread = ioThread;
        this.logicLoop = logicLoop;
        inputQueue = new InputQueue(logicLoop, System::nanoTime);
        outputQueue = new OutputQueue(ioThread);
    }

    /** Moves {@code channel}, which no thread has registered, to the I/O thread. */
    ChannelFuture registerChannel(Channel channel) {
        return ioThread.register(channel);
    }

    /**
     * Called on the I/O thread.
     *
     * @param isControl lets the task overtake those for which it is false
     */
    void submitToLogicLoop(Runnable task, boolean isControl) {
        if (!ioThread.inEventLoop()) {
            throw new IllegalStateException("input must arrive on the I/O thread: thread=" + Thread.currentThread());
        }
        if (!hasLogicTasks()) {
            ioThread.execute(this::transferLogicTasks);
        }
        (isControl ? controlTasks : ordinaryTasks).add(task);
    }

    /** Returns a scratch buffer for a {@link DirectReader} on the I/O thread. */
    ByteBuffer getPlaintextBuffer() {
        return plaintext;
    }

    long getInputDelayNanos() {
        return inputQueue.getDelayNanos();
    }

    long getOutputDelayNanos() {
        return outputDelayNanos;
    }

    boolean isSaturated() {
        return queuedCost.get() >= SATURATION_COST;
    }

    /**
     * Queues a message, and returns its encoded size in bytes. Called on the event loop.
     *
     * @param isUrgent lets it overtake other messages, so no ordinary one of {@code connection} may be queued
     */
    int submitMessage(WebSocketConnection connection, int opcode, byte[] payload, int length, boolean isUrgent) {
        OutputBatch batch = isUrgent ? urgentBatch : ordinaryBatch;
        if (batch == null || !batch.hasCapacity(length)) {
            if (batch != null) {
                transferBatches();
            }
            batch = new OutputBatch(length);
            if (isUrgent) {
                urgentBatch = batch;
            } else {
                ordinaryBatch = batch;
            }
            logicLoop.execute(this::transferBatches);
        }
        return batch.appendMessage(connection, opcode, payload, length);
    }

    /** Runs {@code task} after the messages that are already queued. Called on the event loop. */
    void submitToIoThread(Runnable task) {
        transferBatches();
        outputQueue.submitTask(task, false);
    }

    private void transferBatches() {
        transferBatch(urgentBatch, true);
        transferBatch(ordinaryBatch, false);
        urgentBatch = null;
        ordinaryBatch = null;
    }

    private void transferBatch(@Nullable OutputBatch batch, boolean isUrgent) {
        if (batch != null) {
            if (isSaturated()) {
                // A mass disconnect queues one batch for each player.
                batch.trimBuffer();
            }
            queuedCost.addAndGet(batch.estimateCost());
            long submitNanos = System.nanoTime();
            outputQueue.submitTask(() -> writeBatch(batch, submitNanos), isUrgent);
        }
    }

    private void writeBatch(OutputBatch batch, long submitNanos) {
        outputDelayNanos = System.nanoTime() - submitNanos;
        // The input that this wake-up has read does not wait for the writes.
        transferLogicTasks();
        int cost = batch.estimateCost();
        batch.writeToSockets(ciphertext);
        queuedCost.addAndGet(-cost);
    }

    private void transferLogicTasks() {
        if (hasLogicTasks()) {
            inputQueue.addTasks(controlTasks, ordinaryTasks);
            controlTasks.clear();
            ordinaryTasks = new ArrayList<>();
        }
    }

    private boolean hasLogicTasks() {
        return !controlTasks.isEmpty() || !ordinaryTasks.isEmpty();
    }
}
