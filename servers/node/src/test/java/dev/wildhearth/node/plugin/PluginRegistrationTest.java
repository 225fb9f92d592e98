package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PluginRegistrationTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"Error", "InternalError", "OutOfMemoryError", "java.io.IOException", "Throwable"})
    void refusesPluginThatThrowsAnyThrowable(String className) throws IOException {
        Path jar = buildJar("TestPlugin.<RuntimeException>throwUnchecked(new %s());".formatted(className));

        assertThatThrownBy(() -> loadRules(jar))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("plugin.jar", className);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void closesJarOnceItsRulesAreUnreachable() throws Exception {
        Path jar = buildJar("try (var input = getClass().getResourceAsStream(\"TestPlugin.class\")) { input.read(); }"
                + " catch (java.io.IOException e) { throw new Error(e); }");

        loadRules(jar);

        for (int attempt = 0; attempt < 100 && isOpen(jar); attempt++) {
            System.gc();
            Thread.sleep(100);
        }
        assertThat(isOpen(jar)).isFalse();
    }

    @Test
    void refusesAndInterruptsRegistrationAfterTimeout() throws Exception {
        Path jar = buildJar("try { Thread.sleep(Long.MAX_VALUE); } catch (InterruptedException e) {}");
        var threads = new ArrayList<Thread>();
        ThreadFactory threadFactory = task -> {
            threads.add(Thread.ofPlatform().daemon().unstarted(task));
            return threads.getLast();
        };

        var loading = PluginLoader.loadRulesAsync(
                List.of(jar),
                Set.of(),
                new RuleWatchdog(new RecordingFaultListener()),
                threadFactory,
                Duration.ofSeconds(1));

        assertThatThrownBy(() -> loading.get(1, TimeUnit.MINUTES))
                .hasCauseInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("plugin.jar", "timeout_seconds=1");
        assertThat(threads.getFirst().join(Duration.ofMinutes(1))).isTrue();
    }

    private Path buildJar(String statements) throws IOException {
        return PluginJars.buildJar(directory, "TestPlugin", """
                import dev.wildhearth.api.*;
                public class TestPlugin implements GamePlugin {
                    public void registerRules(GameRegistry registry) { %s }
                    static <T extends Throwable> void throwUnchecked(Throwable failure) throws T { throw (T) failure; }
                }
                """.formatted(statements));
    }

    private static void loadRules(Path jar) throws IOException {
        var _ = PluginLoader.loadRules(List.of(jar), Set.of(), new RecordingFaultListener());
    }

    private static boolean isOpen(Path file) {
        return DurableFiles.listDirectory(Path.of("/proc/self/fd")).stream().anyMatch(descriptor -> {
            try {
                return Files.isSameFile(descriptor, file);
            } catch (IOException _) {
                // The descriptor was closed after the listing.
                return false;
            }
        });
    }
}
