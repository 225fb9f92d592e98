package dev.wildhearth.bench.cluster;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One release's jars, whose commands run as separate processes, as an operator's do. */
public record Installation(String classPath) {
    public static final Installation CURRENT = new Installation(System.getProperty("java.class.path"));

    /**
     * Reads a release's archive, the directory into which one was unpacked, or the {@code jars.zip} of
     * {@code testing/freeze-release.sh}, which gets this build's third-party libraries. Replaces {@code outputDirectory}.
     */
    public static Installation unpackRelease(Path source, Path outputDirectory) {
        if (Files.notExists(source)) {
            throw new ConfigurationException("the release does not exist: path=" + source);
        }
        if (Files.isDirectory(source)) {
            return createFromJars(source, source.resolve("lib"), Stream.of());
        }
        DurableFiles.deleteRecursively(outputDirectory);
        DurableFiles.createDirectories(outputDirectory);
        if (source.toString().endsWith(".zip")) {
            extractZip(source, outputDirectory);
            return createFromJars(source, outputDirectory, streamThirdPartyJars());
        }
        runProcess(List.of("tar", "-xzf", source.toString(), "--strip-components=1", "-C", outputDirectory.toString()));
        return createFromJars(source, outputDirectory.resolve("lib"), Stream.of());
    }

    /** Returns the modifiable command line that runs {@code mainClass}. */
    public List<String> createCommand(String mainClass) {
        List<String> command = JavaCommand.createPrefix("");
        command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx1g", "-cp", classPath, mainClass));
        return command;
    }

    /** Runs a command with the directory of {@code cluster} as its {@code --dir}, and throws if it fails. */
    public void runCommand(Cluster cluster, String... arguments) {
        List<String> command = createCommand("dev.wildhearth.cli.Main");
        command.addAll(List.of(arguments));
        command.add("--dir=" + cluster.getDirectory().root());
        runProcess(command);
    }

    private static Installation createFromJars(Path source, Path libraryDirectory, Stream<Path> additionalJars) {
        List<Path> jars = DurableFiles.listDirectory(libraryDirectory).stream()
                .filter(file -> file.toString().endsWith(".jar"))
                .toList();
        if (jars.stream().noneMatch(jar -> jar.getFileName().toString().startsWith("wildhearth-cli"))) {
            throw new ConfigurationException(
                    "the release has no wildhearth-cli jar: path=%s directory=%s".formatted(source, libraryDirectory));
        }
        return new Installation(Stream.concat(jars.stream(), additionalJars)
                .map(jar -> jar.toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator)));
    }

    private static Stream<Path> streamThirdPartyJars() {
        return Pattern.compile(File.pathSeparator)
                .splitAsStream(CURRENT.classPath)
                .map(Path::of)
                .filter(entry -> Files.isRegularFile(entry)
                        && !entry.getFileName().toString().startsWith("wildhearth-"));
    }

    private static void extractZip(Path archive, Path outputDirectory) {
        try (FileSystem entries = FileSystems.newFileSystem(archive)) {
            for (Path entry : DurableFiles.listDirectory(entries.getPath("/"))) {
                Files.copy(entry, outputDirectory.resolve(entry.getFileName().toString()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unpack the release: path=%s cause=%s".formatted(archive, e), e);
        }
    }

    private static void runProcess(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new ClusterException("a command failed: exit_code=%d%n%s".formatted(process.exitValue(), output));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run %s: %s".formatted(command.getFirst(), e), e);
        }
    }
}
