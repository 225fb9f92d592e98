package dev.wildhearth.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The outcome of a command that ran in the test's process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
    /** Runs the space-separated {@code command} with {@code --dir directory} and {@code extraArguments}. */
    public static CommandResult runCommand(Path directory, String command, Object... extraArguments) {
        var arguments = new ArrayList<>(List.of(command.split(" ", -1)));
        arguments.addAll(List.of("--dir", directory.toString()));
        Arrays.stream(extraArguments).map(Object::toString).forEach(arguments::add);
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(arguments.toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }

    /** Asserts that the command succeeded, and returns its output. */
    public String assertSuccess() {
        assertThat(exitCode).as(errorOutput).isZero();
        return output;
    }

    public void assertFailure(String... expectedFragments) {
        assertThat(exitCode).isNotZero();
        assertThat(errorOutput).contains(expectedFragments).doesNotContain("\tat ");
    }
}
