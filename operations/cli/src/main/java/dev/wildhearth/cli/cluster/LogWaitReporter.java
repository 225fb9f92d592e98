package dev.wildhearth.cli.cluster;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.launcher.Cluster;
import java.io.PrintWriter;
import java.time.Duration;

/** Says why the commit log saves nothing during a slow start. The nodes that wait for it do not know the reason. */
final class LogWaitReporter {
    private static final Duration QUERY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final PrintWriter output;
    private long lastQueryNanos = System.nanoTime();
    private String printedReason = "";

    LogWaitReporter(Cluster cluster, PrintWriter output) {
        this.cluster = cluster;
        this.output = output;
    }

    void printChangedReason() {
        if (System.nanoTime() - lastQueryNanos < QUERY_INTERVAL.toNanos()) {
            return;
        }
        String reason = cluster.fetchHealth(QUERY_TIMEOUT)
                .logStatus()
                .flatMap(LogStatus::waitReason)
                .orElse(printedReason);
        if (!reason.equals(printedReason)) {
            printedReason = reason;
            output.println("Waiting: " + reason);
        }
        lastQueryNanos = System.nanoTime();
    }
}
