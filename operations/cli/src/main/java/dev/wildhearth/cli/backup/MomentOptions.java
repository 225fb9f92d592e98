package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.Backup;
import dev.wildhearth.backup.BackupSeries;
import dev.wildhearth.backup.BackupTimelines;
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

    @Option(
            names = "--timeline",
            paramLabel = "N",
            description =
                    "One of the histories that rollbacks have left. The default is the latest, or that of --time.")
    private @Nullable Integer timeline;

    Path getBackupDirectory() {
        return requireNonNull(directory);
    }

    RestorePoint findPoint() throws IOException {
        Path backupDirectory = getBackupDirectory();
        var timelines = new BackupTimelines(backupDirectory);
        if (!timelines.hasSeries()) {
            if (moment != null || timeline != null) {
                throw new ConfigurationException(
                        "--timeline, --time and --position need the output of `backup follow`: backup="
                                + backupDirectory);
            }
            return RestorePoint.of(Backup.open(backupDirectory));
        }
        BackupSeries series = timeline == null ? timelines.listSeries().getLast() : timelines.getSeries(timeline);
        if (moment == null) {
            return series.findLatestPoint();
        }
        if (moment.time == null) {
            return series.findPoint(requireNonNull(moment.position));
        }
        return timeline == null ? timelines.findPoint(moment.time) : series.findPoint(moment.time);
    }
}
