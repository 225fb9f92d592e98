package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.Backup;
import dev.wildhearth.backup.BackupWriter;
import dev.wildhearth.backup.Manifest;
import dev.wildhearth.backup.MarkerSnapshot;
import dev.wildhearth.backup.Restorer;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.cluster.LayoutOptions;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that create, verify and restore backups. */
@Command(name = "backup", description = "Backs up a running world, or verifies or restores a backup.")
public final class BackupCommand {
    @CommandLine.Spec
    private CommandLine.Model.@Nullable CommandSpec command;

    @Command(name = "create", description = "Saves the world at one log position while players continue.")
    void createBackup(
            @Mixin DirectoryOption directoryOption,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "BACKUP",
                            description = "A new or empty directory.")
                    Path outputDirectory,
            @Option(
                            names = "--max-mib-per-second",
                            paramLabel = "N",
                            defaultValue = "32",
                            description = "Limits the export rate.")
                    int mibPerSecond)
            throws IOException, InterruptedException {
        if (mibPerSecond < 1) {
            throw new CommandLine.ParameterException(
                    requireNonNull(command).commandLine(),
                    "--max-mib-per-second must be positive: value=" + mibPerSecond);
        }
        try (Cluster cluster = directoryOption.openCluster()) {
            var writer = new BackupWriter(
                    MarkerSnapshot.capture(cluster),
                    cluster.getDirectory(),
                    (long) mibPerSecond << 20,
                    new ProgressPrinter(getOutput()));
            printSummary(outputDirectory, writer.writeBackup(outputDirectory.toAbsolutePath()));
        }
    }

    @Command(name = "verify", description = "Verifies a backup's checksums and census. Needs no cluster.")
    void verifyBackup(@Parameters(paramLabel = "BACKUP", description = "The backup directory.") Path backupDirectory)
            throws IOException {
        Backup backup = Backup.open(backupDirectory);
        backup.verifyContents(new ProgressPrinter(getOutput()));
        printSummary(backupDirectory, backup.getManifest());
    }

    @Command(name = "restore", description = "Creates the new cluster directory DIR from a backup.")
    void restoreBackup(
            @Parameters(paramLabel = "BACKUP", description = "The backup directory.") Path backupDirectory,
            @Mixin DirectoryOption directoryOption,
            @Mixin LayoutOptions layout)
            throws IOException {
        ClusterDirectory target = directoryOption.getDirectory();
        Backup backup = Backup.open(backupDirectory);
        WorldSettings world = new Restorer(backup, new ProgressPrinter(getOutput()))
                .restoreCluster(target, layout.createConfig(target));
        printSummary(backupDirectory, backup.getManifest());
        getOutput()
                .printf(
                        "Created %s with new keys: generation=%d token_audience=%s%n",
                        target.root(), world.generation(), TokenIssuer.formatAudience(world.instanceId()));
        directoryOption.printZoneWarnings(target.loadConfig());
    }

    private void printSummary(Path backupDirectory, Manifest manifest) {
        Census census = manifest.census();
        getOutput()
                .printf(
                        "Verified %s: created_at=%s position=%d resource_count=%d item_count=%d duplicate_unique_ids=%s%n",
                        backupDirectory,
                        manifest.createdAt(),
                        census.position(),
                        census.resourceCount(),
                        census.totalsByType().values().stream()
                                .mapToLong(Long::longValue)
                                .sum(),
                        census.duplicateUniqueIds());
    }

    private PrintWriter getOutput() {
        return requireNonNull(command).commandLine().getOut();
    }
}
