package dev.wildhearth.system.faults;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.bench.cluster.Installation;
import dev.wildhearth.cli.Main;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An installation of one release, whose commands run as separate processes. */
public record Build(String classPath) {
    private static final Path RELEASED_JARS = Path.of("src/test/resources/released/jars.zip");
    private static final String RANGE_RESOURCE = "dev/wildhearth/runtime/release.properties";

    /** Returns the jars that {@code testing/freeze-release.sh} has saved, with this build's third-party libraries. */
    public static Optional<Build> findPreviousRelease(Path directory) {
        return Optional.of(RELEASED_JARS)
                .filter(Files::exists)
                .map(jars ->
                        new Build(Installation.unpackRelease(jars, directory).classPath()));
    }

    int readMaxClusterVersion() throws IOException {
        var urls = new ArrayList<URL>();
        for (Path entry : streamEntries().toList()) {
            urls.add(entry.toUri().toURL());
        }
        var properties = new Properties();
        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
            properties.load(loader.getResourceAsStream(RANGE_RESOURCE));
        }
        return Integer.parseInt(properties.getProperty("max_cluster_version"));
    }

    private Stream<Path> streamEntries() {
        return Pattern.compile(File.pathSeparator).splitAsStream(classPath).map(Path::of);
    }

    /** Returns this process's classes with another range of cluster versions. */
    public static Build createWithRange(Path directory, int minClusterVersion, int maxClusterVersion)
            throws IOException {
        Path jar = Files.createDirectories(directory).resolve("release.jar");
        try (var output = new JarOutputStream(Files.newOutputStream(jar))) {
            output.putNextEntry(new JarEntry(RANGE_RESOURCE));
            output.write("min_cluster_version=%d%nmax_cluster_version=%d%n"
                    .formatted(minClusterVersion, maxClusterVersion)
                    .getBytes(StandardCharsets.UTF_8));
        }
        return new Build(jar + File.pathSeparator + System.getProperty("java.class.path"));
    }

    /** Runs the space-separated {@code command} with {@code --dir root}. */
    public CommandResult runCommand(Path root, String command, Object... extraArguments) {
        Path outputFile = createOutputFile(root);
        return waitForResult(startCommand(root, outputFile, command, extraArguments), outputFile);
    }

    Process startCommand(Path root, Path outputFile, String command, Object... extraArguments) {
        var arguments = new ArrayList<>(List.of(command.split(" ", -1)));
        arguments.addAll(List.of("--dir", root.toString()));
        Arrays.stream(extraArguments).map(Object::toString).forEach(arguments::add);
        return startMain(Main.class, outputFile, arguments);
    }

    Process startMain(Class<?> mainClass, Path outputFile, List<String> arguments) {
        List<String> command = new Installation(classPath).createCommand(mainClass.getName());
        command.addAll(arguments);
        try {
            return new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Both outputs of the result have all that {@code process} has printed. */
    static CommandResult waitForResult(Process process, Path outputFile) {
        int exitCode = process.onExit().join().exitValue();
        String output = DurableFiles.readText(outputFile);
        return new CommandResult(exitCode, output, output);
    }

    static Path createOutputFile(Path root) {
        try {
            return Files.createTempFile(requireNonNull(root.getParent()), "command-", ".out");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
