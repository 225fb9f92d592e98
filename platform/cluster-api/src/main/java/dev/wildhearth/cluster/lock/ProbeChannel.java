package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's probe connection to one lock replica. It has no timer, and reconnects when it is used. */
final class ProbeChannel implements ConnectionHandler<ProbeProtocol.Answer> {
    private static final long RECONNECT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final NodeContext context;
    private final NodeId replica;
    private final Consumer<List<NodeId>> onAnswer;
    private @Nullable Connection<ProbeProtocol.Probe> connection;
    private ProbeProtocol.Answer lastAnswer = new ProbeProtocol.Answer(0, List.of());
    private long sentNumber;
    private long nextResendNanos;
    private long nextConnectNanos;
    private long silenceDeadlineNanos = Long.MAX_VALUE;

    /** {@code onAnswer} receives the members that each answer names. */
    ProbeChannel(NodeContext context, NodeId replica, Consumer<List<NodeId>> onAnswer) {
        this.context = context;
        this.replica = replica;
        this.onAnswer = onAnswer;
    }

    /** Returns the highest probe number answered, or 0 if the replica's configuration is not {@code members}. */
    long getAnsweredNumber(List<NodeId> members) {
        return lastAnswer.members().equals(members) ? lastAnswer.number() : 0;
    }

    /** Replaces a closed or silent connection. Before the first answer, a slow handshake is left to the transport. */
    void maintainConnection(long nowNanos) {
        if (nowNanos > silenceDeadlineNanos && lastAnswer.number() > 0) {
            close();
        }
        if (connection == null && nowNanos >= nextConnectNanos) {
            nextConnectNanos = nowNanos + RECONNECT_INTERVAL_NANOS;
            connection = context.network().connect(replica, ProbeProtocol.PROTOCOL, this);
        }
    }

    void sendProbe(long number, long nowNanos) {
        if (connection != null && (number > sentNumber || nowNanos >= nextResendNanos)) {
            sentNumber = number;
            nextResendNanos = nowNanos + RESEND_INTERVAL_NANOS;
            silenceDeadlineNanos = Math.min(silenceDeadlineNanos, nowNanos + SILENCE_TIMEOUT_NANOS);
            connection.send(new ProbeProtocol.Probe(number));
        }
    }

    void close() {
        if (connection != null) {
            connection.close();
            onClose();
        }
    }

    @Override
    public void onMessage(ProbeProtocol.Answer answer) {
        silenceDeadlineNanos = Long.MAX_VALUE;
        if (answer.number() >= lastAnswer.number()) {
            lastAnswer = answer;
            onAnswer.accept(answer.members());
        }
    }

    @Override
    public void onClose() {
        connection = null;
        sentNumber = 0;
        silenceDeadlineNanos = Long.MAX_VALUE;
    }
}
