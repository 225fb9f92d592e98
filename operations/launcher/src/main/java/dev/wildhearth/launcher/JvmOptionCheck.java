package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Finds out whether a JVM starts with a node's {@code jvm} settings, while the node still runs. */
public final class JvmOptionCheck {
    private static final int TIMEOUT_SECONDS = 60;

    /** These open the ports or files that the running node has open, so a second JVM must not get them. */
    private static final Pattern EXCLUSIVE_OPTION = Pattern.compile(
            "(?s)-(agentlib|agentpath|javaagent|Xrunjdwp|Xlog|Dcom\\.sun\\.management\\.|XX:(StartFlightRecording|LogFile|AOT|ArchiveClassesAtExit)).*");

    private JvmOptionCheck() {}

    /** Fails with the JVM's own message if it refuses the processors, the collector or the options of {@code nodeId}. */
    public static void requireStartableJvm(ClusterDirectory directory, NodeId nodeId) {
        var commandLine =
                NodeCommandLine.createForNode(directory, directory.loadConfig(), new NodeLocator(directory), nodeId);
        JvmSettings settings = commandLine.settings();
        List<String> command = JvmFlags.removeUnknownFlags(commandLine.createBuiltInCommand(nodeId));
        settings.listOptions(nodeId).stream()
                .filter(EXCLUSIVE_OPTION.asMatchPredicate().negate())
                .forEach(command::add);
        command.addAll(List.of("-XX:-AlwaysPreTouch", "-version"));
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .execute(process.toHandle()::destroyForcibly);
            String output = process.inputReader().readAllAsString().strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new ConfigurationException(
                        "a JVM does not start with jvm.options and jvm.cpu_list: id=%s options=%s cpu_list=%s output=%s"
                                .formatted(nodeId, settings.listOptions(nodeId), settings.cpuList(), output));
            }
        } catch (IOException e) {
            throw new ClusterException("cannot start the check of the JVM's options: cause=" + e.getMessage(), e);
        }
    }
}
