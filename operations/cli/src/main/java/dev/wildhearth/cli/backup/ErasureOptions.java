package dev.wildhearth.cli.backup;

import dev.wildhearth.backup.BackupTrust;
import dev.wildhearth.backup.LaterErasures;
import dev.wildhearth.backup.RestorePoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Names the lists of the erasures that followed a backup. */
final class ErasureOptions {
    static final class Choice {
        @Option(
                names = "--erasures",
                paramLabel = "PATH",
                description =
                        "An erasures.json, or an administrator's directory or continuous backup with one. Repeatable.")
        List<Path> sources = new ArrayList<>();

        @Option(
                names = "--no-later-erasures",
                description = "Restores the backup even if no list of erasures is found.")
        boolean acceptsUnknown;
    }

    @CommandLine.ArgGroup
    private @Nullable Choice choice;

    LaterErasures findErasures(RestorePoint point, Path backupDirectory, BackupTrust trust) throws IOException {
        Choice selected = choice == null ? new Choice() : choice;
        return LaterErasures.findErasures(point, backupDirectory, trust, selected.sources, selected.acceptsUnknown);
    }
}
