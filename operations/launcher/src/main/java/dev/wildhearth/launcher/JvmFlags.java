package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adapts the built-in {@code -XX} options to the running JDK. They only tune it, and later JDKs remove some of them. */
public final class JvmFlags {
    private static final Pattern OPTION = Pattern.compile("-XX:[+-]?(\\w+)(=.*)?");
    private static final Pattern TABLE_ROW = Pattern.compile("^\\s*\\w+ (\\w+)\\s+:?=", Pattern.MULTILINE);
    private static @Nullable Set<String> knownFlagNames;

    private JvmFlags() {}

    /** Returns a modifiable copy of {@code command} without the flags that this JDK lacks. A missing collector is an error. */
    public static List<String> removeUnknownFlags(List<String> command) {
        var knownArguments = new ArrayList<String>();
        for (String argument : command) {
            Matcher matcher = OPTION.matcher(argument);
            if (!matcher.matches() || getKnownFlagNames().contains(matcher.group(1))) {
                knownArguments.add(argument);
            } else if (matcher.group(1).matches("Use\\w+GC")) {
                throw new ConfigurationException(
                        "this JDK lacks the garbage collector; change jvm.collector or JAVA_HOME: option=%s java=%s"
                                .formatted(argument, JavaCommand.getExecutable()));
            }
        }
        return knownArguments;
    }

    /** Asks a new JVM, because a running one hides its experimental flags. */
    private static synchronized Set<String> getKnownFlagNames() {
        if (knownFlagNames == null) {
            try {
                Process process = new ProcessBuilder(
                                JavaCommand.getExecutable(),
                                "-XX:+UnlockExperimentalVMOptions",
                                "-XX:+UnlockDiagnosticVMOptions",
                                "-XX:+PrintFlagsFinal",
                                "-version")
                        .redirectErrorStream(true)
                        .start();
                String output = process.inputReader().readAllAsString();
                if (process.onExit().join().exitValue() != 0) {
                    throw new IOException(output);
                }
                knownFlagNames = TABLE_ROW
                        .matcher(output)
                        .results()
                        .map(row -> row.group(1))
                        .collect(Collectors.toUnmodifiableSet());
            } catch (IOException e) {
                throw new ClusterException(
                        "cannot list the JDK's flags: java=%s cause=%s"
                                .formatted(JavaCommand.getExecutable(), e.getMessage()),
                        e);
            }
        }
        return knownFlagNames;
    }
}
