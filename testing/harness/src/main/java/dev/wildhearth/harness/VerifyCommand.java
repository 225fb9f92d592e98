package dev.wildhearth.harness;

import dev.wildhearth.bench.cluster.NodeRestarter;
import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.report.TextReport;
import dev.wildhearth.bench.run.OutputDirectory;
import dev.wildhearth.bench.run.Verification;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
        name = "verify",
        description = "Merges and checks recorded histories. Exits with 0 only if all invariants hold.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class VerifyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "DIR", arity = "1..*", description = "Output directories of `bench` and `bots`.")
    private List<Path> directories;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Also writes report.json and report.html.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> outputDirectory = Optional.empty();

    @Option(
            names = "--dir",
            paramLabel = "CLUSTER",
            description = "First restarts this cluster's storage and exports it into the first DIR.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> clusterDirectory = Optional.empty();

    @Option(
            names = "--external-restarts",
            description = "With --dir, waits for an operator to restart other machines' nodes.")
    private boolean awaitsExternalRestarts;

    @Option(
            names = "--external-faults",
            paramLabel = "FILE",
            description = "Lists the faults that another tool injected.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> externalFaultsFile = Optional.empty();

    @Option(
            names = "--terrain",
            paramLabel = "JAR",
            description = "The terrain plug-in, if the world has one.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> terrainJar = Optional.empty();

    @Override
    public Integer call() throws IOException {
        Consumer<String> output = spec.commandLine().getOut()::println;
        terrainJar.ifPresent(TerrainJar::loadPlugin);
        if (clusterDirectory.isPresent()) {
            try (var cluster = new Cluster(new ClusterDirectory(clusterDirectory.get()))) {
                Verification.collectEvidence(
                        new NodeRestarter(cluster, new RunLog(output), awaitsExternalRestarts),
                        new OutputDirectory(directories.getFirst())
                                .getHistoryDirectory()
                                .toRealPath());
            }
        }
        Verification verification = Verification.verifyRun(directories, externalFaultsFile);
        if (outputDirectory.isPresent()) {
            verification.report().writeFiles(outputDirectory.get());
            TextReport.formatLines(verification.report()).forEach(output);
        }
        output.accept(verification.checkResult().toString());
        return verification.checkResult().isPassed() ? 0 : 1;
    }
}
