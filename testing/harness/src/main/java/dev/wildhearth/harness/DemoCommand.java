package dev.wildhearth.harness;

import dev.wildhearth.bench.demo.Demo;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description = "Runs bots on a temporary cluster, pauses a worker, kills leaders and checks the promises.")
@SuppressWarnings("NullAway.Init") // Set by picocli.
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Keeps the reports, histories and logs in DIR.",
            showDefaultValue = Visibility.NEVER)
    private Optional<Path> outputDirectory = Optional.empty();

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port; 0 for an unused range.")
    private int basePort;

    @Override
    public Integer call() throws IOException {
        Path directory =
                outputDirectory.isPresent() ? outputDirectory.get() : Files.createTempDirectory("wildhearth-demo");
        Consumer<String> output = spec.commandLine().getOut()::println;
        boolean isPassed = false;
        try {
            isPassed = Demo.runDemo(directory, basePort, output);
            return isPassed ? 0 : 1;
        } finally {
            if (isPassed && outputDirectory.isEmpty()) {
                DurableFiles.deleteRecursively(directory);
            } else {
                output.accept("The results and logs are in " + directory);
            }
        }
    }
}
