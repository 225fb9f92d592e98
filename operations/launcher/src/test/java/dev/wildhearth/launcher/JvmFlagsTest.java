package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmFlagsTest {
    @Test
    void startsJvmThatLacksBuiltInFlag() throws IOException {
        List<String> command = NodeCommandLine.createServerPrefix("");
        command.addAll(List.of("-XX:-RemovedInThisRelease", "-XX:RemovedInterval=10", "-version"));

        List<String> knownCommand = JvmFlags.removeUnknownFlags(command);

        assertThat(knownCommand).hasSize(command.size() - 2);
        Process process = new ProcessBuilder(knownCommand)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.onExit().join().exitValue()).isZero();
    }

    @Test
    void keepsExperimentalFlagAndRefusesMissingCollector() {
        assertThat(JvmFlags.removeUnknownFlags(List.of("-XX:+UseEpsilonGC"))).hasSize(1);
        assertThatThrownBy(() -> JvmFlags.removeUnknownFlags(List.of("-XX:+UseConcMarkSweepGC")))
                .hasMessageContaining("jvm.collector");
    }
}
