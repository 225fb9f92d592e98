package dev.wildhearth.cli;

import dev.wildhearth.console.ClusterBackend;
import dev.wildhearth.console.http.ConsoleServer;
import dev.wildhearth.launcher.ConsoleProcess;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "console",
        description = "Runs the web console in the foreground, or prints the address of the one that is running.")
final class ConsoleCommand implements Callable<Integer> {
    private static final int MAX_PORT = 65_535;
    private static final Duration DIRECTORY_CHECK_INTERVAL = Duration.ofSeconds(5);

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--port", paramLabel = "PORT", description = "The loopback port; 0 selects an unused one.")
    private int port;

    @Override
    public Integer call() throws InterruptedException {
        if (port < 0 || port > MAX_PORT) {
            throw new ConfigurationException("port must be from 0 to %d: port=%d".formatted(MAX_PORT, port));
        }
        ClusterDirectory directory = directoryOption.getDirectory();
        var process = new ConsoleProcess(directory);
        if (!process.hasCredential()) {
            throw new ConfigurationException(
                    "the console needs a cluster directory with the administrator's credential: dir="
                            + directory.root());
        }
        Optional<ProcessLock> lock = process.tryAcquireLock();
        if (lock.isEmpty()) {
            printAddress(process.startInBackground(port));
            return 0;
        }
        try (var _ = lock.get();
                var backend = new ClusterBackend(directory);
                var server = new ConsoleServer(port, backend)) {
            process.publishAddress(server.getAddress());
            printAddress(server.getAddress());
            // Once the directory is deleted, `cluster down` can no longer find this process.
            while (process.findAddress().isPresent()) {
                Thread.sleep(DIRECTORY_CHECK_INTERVAL);
            }
        }
        return 0;
    }

    private void printAddress(URI address) {
        directoryOption.getOutput().println("Console: " + address);
    }
}
