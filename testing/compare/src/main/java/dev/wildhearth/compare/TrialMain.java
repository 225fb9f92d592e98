package dev.wildhearth.compare;

import dev.wildhearth.bench.result.Json;
import dev.wildhearth.compare.etcd.EtcdDriver;
import dev.wildhearth.compare.load.LevelResult;
import dev.wildhearth.compare.load.LoadDriver;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.postgresql.PostgresqlDriver;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.compare.trial.TrialResult;
import dev.wildhearth.compare.wildhearth.EditDriver;
import dev.wildhearth.compare.wildhearth.LeaseDriver;
import dev.wildhearth.compare.zookeeper.ZooKeeperDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Locale;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The process of one trial. It is the load generator, and the parent of the servers, which inherit its processors. */
public final class TrialMain {
    /** Each level runs unmeasured for this fraction of its measured time first. */
    private static final double RAMP_UP_FRACTION = 0.25;

    private TrialMain() {}

    /** Runs the {@link TrialContext} in the JSON file that the only argument names. */
    public static void main(String[] arguments) throws Exception {
        // Threads of client libraries must not keep a failed trial alive.
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            LoggerFactory.getLogger(TrialMain.class).error("the trial failed", failure);
            Runtime.getRuntime().halt(1);
        });
        Locale.setDefault(Locale.ROOT);
        TrialContext context = Json.MAPPER.readValue(Path.of(arguments[0]).toFile(), TrialContext.class);
        Json.MAPPER.writeValue(context.getResultFile().toFile(), runTrial(context));
        System.exit(0);
    }

    private static TrialResult runTrial(TrialContext context) throws Exception {
        try (var resources = new ResourceStack()) {
            LoadDriver driver = startDriver(context, resources);
            System.out.println("Started " + driver.describeDeployment());
            driver.applyLoad(
                    driver.listLevels().getFirst(),
                    new MeasurementWindow(System.nanoTime(), context.getWarmUpDuration()));
            var results = new ArrayList<LevelResult>();
            for (LoadLevel level : driver.listLevels()) {
                results.add(measureLevel(
                        driver, level, Duration.ofMillis(context.settings().levelMillis())));
                System.out.println(results.getLast());
            }
            driver.verifyState();
            return new TrialResult(context.trial(), driver.describeDeployment(), results);
        }
    }

    private static LoadDriver startDriver(TrialContext context, ResourceStack resources) throws Exception {
        return switch (context.trial().system()) {
            case WILDHEARTH ->
                context.trial().workload() == Workload.LEASE_GRANTS
                        ? new LeaseDriver(context, resources)
                        : new EditDriver(context, resources);
            case POSTGRESQL -> new PostgresqlDriver(context, resources);
            case ZOOKEEPER -> new ZooKeeperDriver(context, resources);
            case ETCD -> new EtcdDriver(context, resources);
        };
    }

    private static LevelResult measureLevel(LoadDriver driver, LoadLevel level, Duration duration) throws Exception {
        driver.prepareLevel();
        long initialCpuNanos = readCpuNanos();
        long startNanos = System.nanoTime();
        var window = new MeasurementWindow(startNanos + (long) (RAMP_UP_FRACTION * duration.toNanos()), duration);
        driver.applyLoad(level, window);
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        return window.computeResult(level, Math.round(10 * (readCpuNanos() - initialCpuNanos) / elapsedNanos) / 10.0);
    }

    private static long readCpuNanos() {
        return Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().descendants())
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(Duration::toNanos)
                .sum();
    }
}
