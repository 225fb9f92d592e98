package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The class-data archive that a machine's nodes share, so that a restart parses and verifies few classes. It fits one
 * JVM, class path and collector. A node that starts without it lists the classes that it loads, and later writes it from
 * the lists of all local nodes. The JVM ignores an archive that is damaged or does not fit. See journal/design/failover.md.
 */
public final class ClassArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassArchive.class);
    private static final String FILE_PROPERTY = "wildhearth.missing_class_archive";

    /** After this time, the lists include the classes that serve requests. */
    private static final Duration WRITE_DELAY = Duration.ofSeconds(15);

    private ClassArchive() {}

    /** Returns the JVM options that use the archive, or else prepare it. Only a class path of jars can have one. */
    static List<String> prepareOptions(ClusterDirectory directory, JvmSettings settings, NodeId nodeId) {
        List<File> classPath = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .map(File::new)
                .toList();
        if (classPath.stream().anyMatch(File::isDirectory)) {
            return List.of();
        }
        Path file = directory.root().resolve("tmp/classes/" + computeFingerprint(settings, classPath) + ".jsa");
        if (file.toString().contains(File.pathSeparator)) {
            // The JVM splits SharedArchiveFile at this character, which cannot be escaped.
            return List.of();
        }
        if (Files.exists(file)) {
            return List.of("-XX:SharedArchiveFile=" + file, "-XX:+VerifySharedSpaces");
        }
        DurableFiles.createDirectories(DurableFiles.getParent(file));
        return List.of(
                "-XX:DumpLoadedClassList=" + file.resolveSibling(nodeId + ".list"), "-D" + FILE_PROPERTY + "=" + file);
    }

    /** Writes the archive later and at the lowest priority, if this node started without it. */
    public static void scheduleWrite(JvmSettings settings) {
        String file = System.getProperty(FILE_PROPERTY);
        if (file != null) {
            Thread.ofPlatform().daemon().name("class-archive").start(() -> {
                try {
                    Thread.sleep(WRITE_DELAY);
                    writeIfMissing(Path.of(file), settings, System.getProperty("java.class.path"));
                } catch (IOException | InterruptedException | RuntimeException e) {
                    LOGGER.warn(
                            "cannot write the class archive, so restarts are slower: file={} cause={}",
                            file,
                            e.toString());
                }
            });
        }
    }

    static void writeIfMissing(Path file, JvmSettings settings, String classPath)
            throws IOException, InterruptedException {
        try (ProcessLock lock =
                ProcessLock.tryAcquire(file.resolveSibling("writer.lock")).orElse(null)) {
            if (lock == null || Files.exists(file)) {
                return;
            }
            var entries = new LinkedHashSet<String>();
            for (Path sibling : DurableFiles.listDirectory(DurableFiles.getParent(file))) {
                if (sibling.toString().endsWith(".list")) {
                    entries.addAll(readClassList(sibling));
                } else if (!sibling.toString().endsWith(".lock")) {
                    Files.delete(sibling);
                }
            }
            // The name is unique, because the writer of a killed node may still be running.
            Path partialFile = file.resolveSibling(UUID.randomUUID() + ".partial");
            runWriter(Files.write(file.resolveSibling("classes.txt"), entries), partialFile, settings, classPath);
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Omits an incomplete last line, the classes of plug-in loaders, and the ids, which differ between lists. */
    private static List<String> readClassList(Path file) throws IOException {
        String text = Files.readString(file);
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .filter(line -> !line.contains(" source: "))
                .map(line -> line.replaceFirst(" id: \\d+$", ""))
                .toList();
    }

    private static void runWriter(Path classList, Path outputFile, JvmSettings settings, String classPath)
            throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of("nice", "-n", "19"));
        command.addAll(NodeCommandLine.createServerPrefix(""));
        command.addAll(NodeCommandLine.getCollectorOptions(settings.collector()));
        command.addAll(List.of(
                "-Xmx256m",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + outputFile));
        command.addAll(List.of("-cp", classPath));
        Path logFile = outputFile.resolveSibling("writer.log");
        Process writer = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(writer::destroyForcibly));
        if (writer.waitFor() != 0) {
            throw new IOException("the JVM failed: exitCode=%d log=%s".formatted(writer.exitValue(), logFile));
        }
    }

    private static UUID computeFingerprint(JvmSettings settings, List<File> classPath) {
        String jars =
                classPath.stream().map(jar -> jar + "@" + jar.lastModified()).collect(Collectors.joining(" "));
        String description = String.join(
                " ",
                JavaCommand.getExecutable(),
                Runtime.version().toString(),
                settings.collector().name(),
                jars);
        return UUID.nameUUIDFromBytes(description.getBytes(StandardCharsets.UTF_8));
    }
}
