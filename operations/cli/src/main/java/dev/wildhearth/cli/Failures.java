package dev.wildhearth.cli;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.schematic.SchematicException;
import dev.wildhearth.undo.UndoException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Reports why a command or the start of a node failed. */
public final class Failures {
    private Failures() {}

    /** Prints an expected failure as its message, and a defect with its stack trace. */
    public static void reportFailure(Throwable failure, PrintWriter errorOutput) {
        Throwable cause = failure.getCause();
        switch (failure) {
            case CompletionException _, ExecutionException _
            when cause != null -> reportFailure(requireNonNull(cause), errorOutput);
            case ConfigurationException _,
                    ClusterException _,
                    UndoException _,
                    SchematicException _,
                    UncheckedIOException _ -> errorOutput.println("error: " + failure.getMessage());
            case LinkageError _
            when isNativeLibraryFailure(failure) ->
                errorOutput.printf(
                        "error: cannot load a native library; is its directory mounted noexec? A chunk store unpacks one into its data directory. Others go to the temporary directory, which -Djava.io.tmpdir sets: temporary_directory=%s cause=%s%n",
                        System.getProperty("java.io.tmpdir"),
                        (cause == null ? failure : cause).toString().replace('\n', ' '));
            case IOException _ -> errorOutput.println("error: " + failure);
            default -> failure.printStackTrace(errorOutput);
        }
        errorOutput.flush();
    }

    private static boolean isNativeLibraryFailure(@Nullable Throwable failure) {
        return failure != null
                && (failure instanceof UnsatisfiedLinkError || isNativeLibraryFailure(failure.getCause()));
    }
}
