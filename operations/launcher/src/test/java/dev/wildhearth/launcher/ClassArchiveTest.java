package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class ClassArchiveTest {
    @Test
    void writesUsableArchiveFromOverlappingAndIncompleteLists(@TempDir Path directory) throws Exception {
        String classPath = Path.of(Logger.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI())
                .toString();
        Path archive = directory.resolve("current.jsa");
        Path outdatedArchive = Files.createFile(directory.resolve("outdated.jsa"));
        Files.writeString(
                directory.resolve("lock-0.list"), "java/lang/Object id: 0\norg/slf4j/Logger id: 1\norg/slf4j/MDC i");
        Files.writeString(
                directory.resolve("worker-0.list"),
                "java/lang/Object id: 0\norg/slf4j/Marker id: 1\nShop id: 2 super: 0 source: shop.jar\n");

        ClassArchive.writeIfMissing(archive, JvmSettings.DEFAULTS, classPath);

        List<String> command = NodeCommandLine.createServerPrefix("");
        command.addAll(List.of(
                "-Xmx64m",
                "-Xshare:on",
                "-XX:SharedArchiveFile=" + archive,
                "-XX:+PrintSharedArchiveAndExit",
                "-cp",
                classPath));
        Process reader = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(reader.inputReader().readAllAsString())
                .contains("org.slf4j.Logger", "org.slf4j.Marker", "archive is valid");
        assertThat(outdatedArchive).doesNotExist();
    }

    @Test
    void startsJvmAfterDirectoryIsRenamedToPathWithColons(@TempDir Path root) throws Exception {
        String archiveOption = prepareOptions(root.resolve("world")).getLast();
        Files.createFile(Path.of(archiveOption.substring(archiveOption.indexOf('=') + 1)));
        Path renamedDirectory = Files.move(root.resolve("world"), root.resolve("world-2027-01-08T15:00:00"));

        List<String> command = NodeCommandLine.createServerPrefix("");
        command.addAll(prepareOptions(renamedDirectory));
        command.add("-version");
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }

    /** The test's own class path has directories, which disable the archive. */
    private static List<String> prepareOptions(Path root) {
        String originalClassPath = System.setProperty("java.class.path", "wildhearth.jar");
        try {
            return ClassArchive.prepareOptions(
                    new ClusterDirectory(root), JvmSettings.DEFAULTS, NodeId.parse("lock-0"));
        } finally {
            System.setProperty("java.class.path", originalClassPath);
        }
    }
}
