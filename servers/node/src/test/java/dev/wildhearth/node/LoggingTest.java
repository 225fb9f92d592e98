package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class LoggingTest {
    /** Fills its standard error through the log, and then leaves as a failed node does. */
    static final class BlockedProcess {
        private BlockedProcess() {}

        static void main(String[] arguments) {
            Logging.startNodeLogging(Path.of(arguments[0]), true);
            LoggerFactory.getLogger(BlockedProcess.class).error("{}", "x".repeat(1 << 20));
            NodeProcess.haltAfterFailure(new IllegalStateException(), new ProcessReplacement(List.of()));
        }
    }

    @Test
    void haltsAlthoughNobodyReadsStandardError(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        BlockedProcess.class.getName(),
                        directory.resolve("node.log").toString())
                .start();
        try {
            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isEqualTo(70);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void reopensMovedReplacedOrDeletedFile(@TempDir Path directory) throws IOException {
        var context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        Path file = directory.resolve("logs/node.log");
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(Logging.startFileAppender(context, file));
        root.info("first");

        Path movedFile = Files.move(file, directory.resolve("moved.log"));
        root.info("second");
        assertThat(file).content().contains("second").doesNotContain("first");

        Files.move(movedFile, file, StandardCopyOption.REPLACE_EXISTING);
        root.info("third");
        assertThat(file).content().contains("first", "third");

        Files.delete(file);
        Files.delete(directory.resolve("logs"));
        root.info("fourth");
        assertThat(file).content().contains("fourth");
        context.stop();
    }

    @Test
    void textOfMessageOrExceptionStartsNoLine() {
        var context = new LoggerContext();
        new Logging().configure(context);
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        var appender = (OutputStreamAppender<ILoggingEvent>)
                root.iteratorForAppenders().next();
        String payload = "first\nsecond\rthird";
        var event = new LoggingEvent(
                "", root, Level.WARN, "reason={}", new IllegalStateException(payload), new Object[] {payload});

        List<String> lines = new String(appender.getEncoder().encode(event), StandardCharsets.UTF_8)
                .lines()
                .toList();

        assertThat(lines.getFirst()).endsWith("reason=first");
        assertThat(lines.subList(1, lines.size()))
                .allMatch(line -> line.startsWith("\t") && !line.isBlank())
                .containsOnlyOnce("\tjava.lang.IllegalStateException: first");
    }
}
