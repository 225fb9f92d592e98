package dev.wildhearth.compare;

import dev.wildhearth.bench.result.Json;
import dev.wildhearth.compare.process.ChildProcess;
import dev.wildhearth.compare.trial.ComparedSystem;
import dev.wildhearth.compare.trial.Trial;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.compare.trial.TrialResult;
import dev.wildhearth.compare.trial.TrialSettings;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Runs each trial in a new JVM, so that all load generators start equal and only the peers' load their libraries. */
record TrialLauncher(
        TrialSettings settings,
        List<Integer> cpus,
        Path dataDirectory,
        Path logDirectory,
        Map<ComparedSystem, Path> programs) {
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(5);

    /** More than any system's levels with their ramp-up. */
    private static final int TIMEOUT_LEVEL_COUNT = 30;

    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms2g",
            "-Xmx2g",
            "-XX:+UseParallelGC",
            // Avoids full collections when classes are loaded, which would count as the latency of a level.
            "-XX:MetaspaceSize=256m",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseCompactObjectHeaders");

    TrialResult runTrial(Trial trial) throws IOException {
        Path trialLogDirectory = logDirectory.resolve(trial.getName());
        DurableFiles.deleteRecursively(trialLogDirectory);
        Files.createDirectories(trialLogDirectory);
        var context = new TrialContext(
                trial,
                settings,
                Files.createTempDirectory(dataDirectory, "wildhearth-compare-"),
                trialLogDirectory,
                programs);
        Path contextFile = trialLogDirectory.resolve("trial.json");
        Json.MAPPER.writeValue(contextFile.toFile(), context);
        ChildProcess process =
                ChildProcess.startProgram(createCommand(trial, contextFile), trialLogDirectory.resolve("trial.log"));
        Runnable cleanup = () -> {
            process.close();
            DurableFiles.deleteRecursively(context.dataDirectory());
        };
        var shutdownHook = new Thread(cleanup, "trial-cleanup");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            process.awaitSuccess(
                    BASE_TIMEOUT.plusMillis(settings.warmUpMillis() + TIMEOUT_LEVEL_COUNT * settings.levelMillis()));
            return Json.MAPPER.readValue(context.getResultFile().toFile(), TrialResult.class);
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            cleanup.run();
        }
    }

    private List<String> createCommand(Trial trial, Path contextFile) {
        String classPath = System.getProperty("java.class.path");
        if (trial.system() != ComparedSystem.WILDHEARTH) {
            Path jar = Path.of(URI.create(TrialMain.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()));
            classPath += File.pathSeparator + jar.resolveSibling("compare/*");
        }
        String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
        List<String> command = JavaCommand.createPrefix(cpuList);
        command.addAll(JVM_OPTIONS);
        command.addAll(List.of("-cp", classPath, TrialMain.class.getName(), contextFile.toString()));
        return command;
    }
}
