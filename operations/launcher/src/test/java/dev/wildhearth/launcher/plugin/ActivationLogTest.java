package dev.wildhearth.launcher.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ActivationLogTest {
    @Test
    void deletesEntriesOfDiscardedHistory(@TempDir Path directory) {
        var log = new ActivationLog(directory);
        var common = new PluginActivation(1, "a".repeat(16));
        log.recordActivation(common);
        log.recordActivation(new PluginActivation(2, "b".repeat(16)));
        // A name of release 0.3.0.
        DurableFiles.replaceFile(directory.resolve("3-" + "c".repeat(16) + "-3000"), "");
        assertThat(log.listActivations()).contains(new PluginActivation(3, "c".repeat(16)));

        var current = new PluginActivation(2, "d".repeat(16));
        log.recordActivation(current);
        log.recordActivation(new PluginActivation(2, current.version()));

        assertThat(log.listActivations()).containsExactly(common, current);
    }
}
