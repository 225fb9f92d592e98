package dev.wildhearth.node;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.AppenderBase;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.FileSize;
import dev.wildhearth.runtime.os.NodeThreads;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Configures Logback: commands print warnings, and nodes write a size-bounded file from another thread. */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String LEVEL_VARIABLE = "WILDHEARTH_LOG_LEVEL";

    /** Messages and exceptions can quote a player's input, so every line but the first of an event is indented. */
    private static final String PATTERN = "%d{yyyy-MM-dd'T'HH:mm:ss.SSS,UTC}Z %-5level [%thread] %logger{0}: "
            + "%replace(%msg%n%ex){'\\R(?!\\z)', '\n\t'}%nopex";

    private static final long MAX_FILE_BYTES = 16 << 20;
    private static final int OLD_FILE_COUNT = 3;
    private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(5);

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), Level.WARN));
        root.addAppender(startConsoleAppender(loggerContext));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    public static void startNodeLogging(Path file, boolean logsToConsole) {
        var loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), Level.INFO));
        root.detachAndStopAllAppenders();
        root.addAppender(startAsyncAppender(loggerContext, startFileAppender(loggerContext, file)));
        if (logsToConsole) {
            root.addAppender(startAsyncAppender(loggerContext, startConsoleAppender(loggerContext)));
        }
    }

    public static void disableLogging() {
        getRootLogger().setLevel(Level.OFF);
    }

    /** Passes each event to {@code output} on the logging thread, without a time, so that a replay prints the same lines. */
    public static void redirectLogging(Consumer<String> output) {
        var appender = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                output.accept(event.getLevel() + " " + event.getFormattedMessage());
            }
        };
        appender.start();
        Logger root = getRootLogger();
        root.setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), Level.INFO));
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
    }

    /** Writes the queued events. */
    public static void stopLogging() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    /** Waits at most {@link #OUTPUT_TIMEOUT}, because {@code output} may write to a pipe that nobody reads. */
    public static void writeBeforeExit(Runnable output) {
        try {
            var _ = Thread.ofPlatform()
                    .name("exit-output")
                    .daemon()
                    .start(output)
                    .join(OUTPUT_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static Logger getRootLogger() {
        return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    }

    private static Appender<ILoggingEvent> startConsoleAppender(LoggerContext loggerContext) {
        var appender = new ConsoleAppender<ILoggingEvent>();
        appender.setTarget("System.err");
        return startAppender(loggerContext, appender);
    }

    static Appender<ILoggingEvent> startFileAppender(LoggerContext loggerContext, Path file) {
        var appender = new ReopeningFileAppender();
        appender.setFile(file.toString());
        var rollingPolicy = new FixedWindowRollingPolicy();
        rollingPolicy.setContext(loggerContext);
        rollingPolicy.setParent(appender);
        rollingPolicy.setFileNamePattern(file.toString().replace("%", "\\%") + ".%i");
        rollingPolicy.setMaxIndex(OLD_FILE_COUNT);
        rollingPolicy.start();
        appender.setRollingPolicy(rollingPolicy);
        var triggeringPolicy = new SizeBasedTriggeringPolicy<ILoggingEvent>();
        triggeringPolicy.setContext(loggerContext);
        triggeringPolicy.setMaxFileSize(new FileSize(MAX_FILE_BYTES));
        triggeringPolicy.start();
        appender.setTriggeringPolicy(triggeringPolicy);
        return startAppender(loggerContext, appender);
    }

    private static Appender<ILoggingEvent> startAppender(
            LoggerContext loggerContext, OutputStreamAppender<ILoggingEvent> appender) {
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(loggerContext);
        encoder.setPattern(PATTERN);
        encoder.start();
        appender.setContext(loggerContext);
        appender.setEncoder(encoder);
        appender.start();
        return appender;
    }

    /** A slow disk or terminal drops log events instead of blocking the event loop. */
    private static Appender<ILoggingEvent> startAsyncAppender(
            LoggerContext loggerContext, Appender<ILoggingEvent> target) {
        var appender = new AsyncAppender();
        appender.setContext(loggerContext);
        appender.setQueueSize(4096);
        appender.setNeverBlock(true);
        appender.addAppender(target);
        appender.start();
        // Logback takes no thread factory.
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("AsyncAppender-Worker"))
                .forEach(NodeThreads::registerThread);
        return appender;
    }
}
