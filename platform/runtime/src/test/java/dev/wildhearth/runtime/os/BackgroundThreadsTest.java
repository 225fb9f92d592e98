package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BackgroundThreadsTest {
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsPriorityOfCollectorThreads() throws IOException, InterruptedException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(BackgroundThreads.getJvmOptions());
        command.addAll(List.of("-Xmx64m", "-XX:+UseShenandoahGC", "-XX:-UseDynamicNumberOfCompilerThreads"));
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
        Process process = new ProcessBuilder(command).start();

        List<String> niceOffsets = process.inputReader().readAllLines();

        assertThat(process.waitFor()).isZero();
        assertThat(niceOffsets).containsOnly("0");
    }

    /** Prints each collector thread's nice value less that of the main thread. */
    public static void main(String[] arguments) throws IOException {
        int mainNiceValue = readNiceValue(Path.of("/proc/thread-self"));
        try (var threadDirectories = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path threadDirectory : threadDirectories) {
                if (Files.readString(threadDirectory.resolve("comm")).startsWith("Shenandoah")) {
                    System.out.println(readNiceValue(threadDirectory) - mainNiceValue);
                }
            }
        }
    }

    static int readNiceValue(Path threadDirectory) throws IOException {
        String status = Files.readString(threadDirectory.resolve("stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    }
}
