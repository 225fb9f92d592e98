package dev.wildhearth.cli;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Reports why a command or the start of a node failed. */
public final class Failures {
    private Failures() {}

    /** Prints an expected failure as its message, and a defect with its stack trace. */
    public static void reportFailure(Throwable failure, PrintWriter errorOutput) {
        Throwable cause = failure.getCause();
        switch (failure) {
            case CompletionException _, ExecutionException _
            when cause != null -> reportFailure(requireNonNull(cause), errorOutput);
            case ConfigurationException _, ClusterException _, UncheckedIOException _ ->
                errorOutput.println("error: " + failure.getMessage());
            case IOException _ -> errorOutput.println("error: " + failure);
            default -> failure.printStackTrace(errorOutput);
        }
        errorOutput.flush();
    }
}
