package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The limit on the rate of a full backup. */
final class RateOption {
    @CommandLine.Spec(CommandLine.Spec.Target.MIXEE)
    private CommandLine.Model.@Nullable CommandSpec command;

    @Option(
            names = "--max-mib-per-second",
            paramLabel = "N",
            description = "Limits the rate of a full backup. The default is 64 per store.")
    private @Nullable Integer mibPerSecond;

    OptionalLong getBytesPerSecond() {
        if (mibPerSecond == null) {
            return OptionalLong.empty();
        }
        if (mibPerSecond < 1) {
            throw new CommandLine.ParameterException(
                    requireNonNull(command).commandLine(),
                    "--max-mib-per-second must be positive: value=" + mibPerSecond);
        }
        return OptionalLong.of((long) mibPerSecond << 20);
    }
}
