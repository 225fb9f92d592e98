package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OptimizingCompilerTest {
    @Test
    void lowersPriorityOfC2Only() throws IOException, InterruptedException {
        assumeThat(BackgroundThreadsTest.readNiceValue(Path.of("/proc/thread-self")))
                .isZero();
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(BackgroundThreads.getJvmOptions());
        command.addAll(OptimizingCompiler.JVM_OPTIONS);
        command.addAll(List.of(
                "-Xmx64m",
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName()));
        Process process = new ProcessBuilder(command).start();

        List<String> niceValues = process.inputReader().readAllLines();

        assertThat(process.waitFor()).isZero();
        assertThat(niceValues).containsExactly("C1=0", "C2=8");
    }

    /** Prints each compiler thread's nice value. */
    public static void main(String[] arguments) throws IOException {
        OptimizingCompiler.lowerPriority();
        for (String compiler : List.of("C1", "C2")) {
            for (int threadId : LinuxScheduler.findThreadIds(compiler)) {
                System.out.println(
                        compiler + "=" + BackgroundThreadsTest.readNiceValue(Path.of("/proc/self/task/" + threadId)));
            }
        }
    }
}
