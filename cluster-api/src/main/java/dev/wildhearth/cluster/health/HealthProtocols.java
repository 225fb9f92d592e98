package dev.wildhearth.cluster.health;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes.Signal;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.util.List;

/** The messages with which lock replicas measure nodes, compare their measurements and announce verdicts. */
final class HealthProtocols {
    /** From a lock replica to any node. */
    static final Protocol<Request, Pong> PING = Protocol.of("health-ping", 1, Request.class, Pong.class, Role.LOCK);

    /** From a lock replica to each other one, which does not answer. */
    static final Protocol<Report, Report> REPORT =
            Protocol.of("health-report", 1, Report.class, Report.class, Role.LOCK);

    private HealthProtocols() {}

    sealed interface Request {}

    /** Is answered on the node's event loop. */
    @Tag(1)
    record Ping() implements Request {}

    /** All verdicts of the lock leader. Is not answered. */
    @Tag(2)
    record Verdicts(List<Verdict> verdicts) implements Request {}

    /** {@code loopLagMicros} is the maximum since the previous answer on this connection. */
    record Pong(long loopLagMicros, long writeAgeMicros) {}

    /** What one lock replica has measured in the last second. It omits the nodes that did not answer. */
    record Report(List<Measurement> measurements) {}

    record Measurement(NodeId nodeId, long roundTripMicros, long loopLagMicros, long writeAgeMicros) {
        /** Requires at least one measurement. */
        static long findLowerMedian(List<Measurement> measurements, Signal signal) {
            long[] values = measurements.stream()
                    .mapToLong(measurement -> measurement.getMicros(signal))
                    .sorted()
                    .toArray();
            return values[(values.length - 1) / 2];
        }

        long getMicros(Signal signal) {
            return switch (signal) {
                case ROUND_TRIP -> roundTripMicros;
                case LOOP_LAG -> loopLagMicros;
                case WRITE_AGE -> writeAgeMicros;
            };
        }
    }
}
