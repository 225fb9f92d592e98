package dev.wildhearth.cli.node;

import dev.wildhearth.cli.Failures;
import dev.wildhearth.node.Logging;
import dev.wildhearth.node.NodeProcess;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.transport.NameResolution;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The entry point of a node's JVM, which the launcher starts. It avoids loading the other commands. */
public final class NodeMain {
    private NodeMain() {}

    /** Takes {@code DIR ID [--pin-event-loops] [--quiet] [--stop-on-eof]}. A quiet node logs only to its file. */
    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        NameResolution.disableCache();
        try {
            NodeProcess.runNode(
                    new ClusterDirectory(Path.of(arguments[0])),
                    NodeId.parse(arguments[1]),
                    List.of(arguments).subList(2, arguments.length));
        } catch (IOException | InterruptedException | RuntimeException e) {
            Logging.writeBeforeExit(
                    () -> Failures.reportFailure(e, new PrintWriter(System.err, true, StandardCharsets.UTF_8)));
            System.exit(1);
        }
        System.exit(0);
    }
}
