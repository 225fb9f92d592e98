package dev.wildhearth.compare.load;

/** What one load level achieved. {@code cpuCores} is the use of the servers and of the load generator together. */
public record LevelResult(
        LoadLevel level, long operationsPerS, double p50Ms, double p99Ms, double maxMs, double cpuCores) {
    public static final int P99_LIMIT_MS = 100;

    public boolean meetsLatencyLimit() {
        return operationsPerS > 0 && p99Ms <= P99_LIMIT_MS;
    }
}
