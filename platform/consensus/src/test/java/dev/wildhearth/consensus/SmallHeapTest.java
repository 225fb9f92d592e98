package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The log that a replica keeps in memory follows the heap, so this test needs a JVM of its own. */
class SmallHeapTest {
    private static final int COMMAND_BYTES = 100_000;
    private static final int COMMAND_COUNT = 3000;

    @Test
    void commitsMoreLogThanFitsTheHeapWithDefaultSettings() throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-Xmx128m", "-cp", System.getProperty("java.class.path"), SmallHeapTest.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("appliedCount=" + COMMAND_COUNT);
    }

    static void main() {
        var group = new SimulatedGroup(1, 3, SmallHeapTest::discardWrites, ConsensusSettings.DEFAULTS);
        CheckedService leader = group.getService(group.waitForLeader());
        for (int count = 1; count <= COMMAND_COUNT; count++) {
            int expectedCount = count;
            leader.proposeCommand(COMMAND_BYTES);
            group.simulation.waitUntil(() -> leader.getAppliedCount() == expectedCount, SimulatedGroup.TIMEOUT);
        }
        System.out.println("appliedCount=" + leader.getAppliedCount());
    }

    /** A simulated disk would keep the log in the heap a second time. */
    private static Disk discardWrites(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    Object result = method.invoke(disk, arguments);
                    return result instanceof Disk.File file ? discardWrites(file) : result;
                });
    }

    private static Object discardWrites(Disk.File file) {
        return Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.File.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[arguments.length - 1] instanceof ByteBuffer data) {
                        data.position(data.limit());
                        return null;
                    }
                    return method.invoke(file, arguments);
                });
    }
}
