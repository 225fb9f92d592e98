package dev.wildhearth.cli;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Quorums;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The {@code --dir} option of every command that uses a cluster directory. */
public final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster directory.")
    private @Nullable Path root;

    @CommandLine.Spec(CommandLine.Spec.Target.MIXEE)
    private CommandLine.Model.@Nullable CommandSpec command;

    public ClusterDirectory getDirectory() {
        return new ClusterDirectory(requireNonNull(root));
    }

    public Cluster openCluster() {
        return new Cluster(getDirectory());
    }

    /** Returns the standard output of the command that has this option. */
    public PrintWriter getOutput() {
        return requireNonNull(command).commandLine().getOut();
    }

    public PrintWriter getErrorOutput() {
        return requireNonNull(command).commandLine().getErr();
    }

    /** Names each zone whose loss would stop all edits. */
    public void printZoneWarnings(Topology topology) {
        Quorums.listZoneWarnings(topology).forEach(warning -> getOutput().println("Warning: " + warning));
    }
}
