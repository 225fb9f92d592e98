package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessImageTest {
    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));

    /** Replaces its launcher as a package upgrade does, between the creation of two images. */
    static final class UpgradedProcess {
        private UpgradedProcess() {}

        static void main(String[] arguments) throws IOException {
            if (arguments.length > 1) {
                System.out.println("replaced: " + arguments[1]);
                return;
            }
            var firstImage = new ProcessImage(List.of("first"));
            installLauncher(Path.of(arguments[0]));
            firstImage.withExtraArguments(List.of("second")).replaceImage();
        }
    }

    @Test
    void replacesProcessAfterUpgradeOfItsLauncher(@TempDir Path directory) throws IOException, InterruptedException {
        Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("java");
        installLauncher(launcher);
        Files.createSymbolicLink(directory.resolve("lib"), JAVA_HOME.resolve("lib"));
        Path outputFile = directory.resolve("output");

        Process process = new ProcessBuilder(
                        launcher.toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        UpgradedProcess.class.getName(),
                        launcher.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();

        try {
            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(outputFile).content().contains("replaced: second");
        } finally {
            process.destroyForcibly();
        }
    }

    private static void installLauncher(Path launcher) throws IOException {
        Path newFile = Files.copy(
                JAVA_HOME.resolve("bin/java"), launcher.resolveSibling("java.new"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.move(newFile, launcher, StandardCopyOption.ATOMIC_MOVE);
    }
}
