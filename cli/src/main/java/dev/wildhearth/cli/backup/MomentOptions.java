package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.Backup;
import dev.wildhearth.backup.BackupSeries;
import dev.wildhearth.backup.RestorePoint;
import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a backup, and a moment in it. */
final class MomentOptions {
    static final class Moment {
        @Option(
                names = "--time",
                paramLabel = "TIME",
                converter = Arguments.Time.class,
                description =
                        "An ISO 8601 time with an offset, or a duration before now. The default is the backup's end.")
        @Nullable
        Instant time;

        @Option(names = "--position", paramLabel = "N", description = "The last log position to include.")
        @Nullable
        Long position;
    }

    @Parameters(paramLabel = "BACKUP", description = "The directory of a full or continuous backup.")
    private @Nullable Path directory;

    @CommandLine.ArgGroup
    private @Nullable Moment moment;

    RestorePoint findPoint() throws IOException {
        Path backupDirectory = requireNonNull(directory);
        var series = new BackupSeries(backupDirectory);
        if (moment == null) {
            return BackupSeries.isSeries(backupDirectory)
                    ? series.findLatestPoint()
                    : RestorePoint.of(Backup.open(backupDirectory));
        }
        if (!BackupSeries.isSeries(backupDirectory)) {
            throw new ConfigurationException(
                    "--time and --position need the output of `backup follow`: backup=" + backupDirectory);
        }
        return moment.time != null ? series.findPoint(moment.time) : series.findPoint(requireNonNull(moment.position));
    }
}
