package dev.wildhearth.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Players with the same behaviour. */
public record Group(
        String name,
        int playerCount,
        Placement placement,
        Quantity viewRadiusChunks,
        Login login,
        Movement movement,
        Arrivals arrivals,
        List<Action> actions,
        Client client,
        Optional<Abuse> abuse) {
    /** What the group's players do from their login, with tokens without permissions, to exhaust the servers. */
    public enum Abuse {
        DISTANT_EXPLOSIONS,
        REPEATED_LOGINS,
        UNKNOWN_FIELDS,
        CONVEYOR_BUILDING
    }

    /** Unless {@code isOnGround}, the players stay above all terrain. */
    public record Placement(String region, Skew instanceSkew, Skew chunkSkew, boolean isOnGround) {}

    /** Without a {@code phase}, the players log in before the first phase. */
    public record Login(Optional<String> phase, double windowSeconds, Optional<Weights> gatewayWeights) {}

    public enum ArrivalProcess {
        NONE,
        POISSON,
        PERIODIC,
        ON_OFF
    }

    public record Arrivals(
            ArrivalProcess process,
            Quantity editsPerSecond,
            boolean isSynchronized,
            double meanOnSeconds,
            double meanOffSeconds) {}

    /** Network conditions and client misbehaviour. The value 0 disables each of them. */
    public record Client(
            Quantity roundTripMillis,
            Quantity downlinkBytesPerSecond,
            double meanSessionSeconds,
            double halfOpenDisconnectFraction,
            double duplicateSendProbability,
            double disconnectBeforeAckProbability,
            double conflictingSpendProbability,
            SlowReader slowReader) {
        /** A half-open socket is closed after this long, to free its file descriptor. */
        public static final Duration HALF_OPEN_DURATION = Duration.ofSeconds(60);

        /** Returns the mean number of sockets that one bot holds. */
        public double estimateSocketCount() {
            return 1
                    + (meanSessionSeconds == 0
                            ? 0
                            : halfOpenDisconnectFraction * HALF_OPEN_DURATION.toSeconds() / meanSessionSeconds);
        }
    }

    public record SlowReader(double fraction, double bytesPerSecond, double stallSeconds, double stallPeriodSeconds) {}
}
