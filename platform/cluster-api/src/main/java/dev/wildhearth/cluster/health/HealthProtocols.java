package dev.wildhearth.cluster.health;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes.Signal;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import java.util.List;
import java.util.function.ToLongFunction;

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
    record Pong(long loopLagMicros, long writeAgeMicros, int playerCount) {}

    /** What one lock replica has measured in the last second. It omits the nodes that did not answer. */
    record Report(List<Measurement> measurements) {}

    record Measurement(NodeId nodeId, long roundTripMicros, long loopLagMicros, long writeAgeMicros, int playerCount) {
        /** Returns the lower median of each value, under the first measurement's node. Requires a measurement. */
        static Measurement computeMedians(List<Measurement> measurements) {
            return new Measurement(
                    measurements.getFirst().nodeId(),
                    findLowerMedian(measurements, Measurement::roundTripMicros),
                    findLowerMedian(measurements, Measurement::loopLagMicros),
                    findLowerMedian(measurements, Measurement::writeAgeMicros),
                    (int) findLowerMedian(measurements, Measurement::playerCount));
        }

        private static long findLowerMedian(List<Measurement> measurements, ToLongFunction<Measurement> getValue) {
            long[] values = measurements.stream().mapToLong(getValue).sorted().toArray();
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
