package dev.wildhearth.compare.trial;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.launcher.PortRanges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * The input of a trial's process.
 *
 * @param programs the server executable of each peer that is not a Java library
 */
public record TrialContext(
        Trial trial,
        TrialSettings settings,
        Path dataDirectory,
        Path logDirectory,
        Map<ComparedSystem, Path> programs) {
    public static final int REPLICA_COUNT = 3;
    public static final String HOST = "127.0.0.1";
    public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    public Path getProgram() {
        return requireNonNull(programs.get(trial.system()));
    }

    /** Most of the warm-up is for JIT compilation, which native servers do not need. */
    public Duration getWarmUpDuration() {
        Duration duration = Duration.ofMillis(settings.warmUpMillis());
        return switch (trial.system()) {
            case WILDHEARTH, ZOOKEEPER -> duration;
            case POSTGRESQL, ETCD -> duration.dividedBy(4);
        };
    }

    public Path getResultFile() {
        return logDirectory.resolve("result.json");
    }

    public Path getReplicaDirectory(int replicaIndex) {
        return dataDirectory.resolve("replica-" + replicaIndex);
    }

    public Path getReplicaLogFile(int replicaIndex) {
        return logDirectory.resolve("replica-" + replicaIndex + ".log");
    }

    public int selectBasePort(int portCount) {
        return settings.basePort() == 0 ? PortRanges.reserveRange(portCount) : settings.basePort();
    }
}
