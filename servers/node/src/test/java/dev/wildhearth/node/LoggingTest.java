package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggingTest {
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
