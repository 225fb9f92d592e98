package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.Backup;
import dev.wildhearth.backup.BackupSeries;
import dev.wildhearth.backup.BackupTimelines;
import dev.wildhearth.backup.BackupTrust;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.LaterErasures;
import dev.wildhearth.backup.Manifest;
import dev.wildhearth.backup.RestorePoint;
import dev.wildhearth.backup.Restorer;
import dev.wildhearth.backup.StoreLoader;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.cluster.LayoutOptions;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that create, verify and restore backups. */
@Command(
        name = "backup",
        description = "Backs up a running world, or verifies or restores a backup.",
        subcommands = FollowCommand.class)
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
                            description = "A new or empty directory, or an interrupted backup.")
                    Path outputDirectory,
            @Mixin RateOption rate)
            throws IOException {
        OptionalLong bytesPerSecond = rate.getBytesPerSecond();
        try (Cluster cluster = directoryOption.openCluster()) {
            Manifest manifest = new ClusterSource(cluster, bytesPerSecond, new ProgressPrinter(getOutput()))
                    .writeFullBackup(outputDirectory.toAbsolutePath());
            printSummary(outputDirectory, manifest, manifest.census());
        }
    }

    @Command(
            name = "verify",
            description = "Verifies a backup's checksums and census, and replays its changes. Needs no cluster.")
    void verifyBackup(
            @Parameters(paramLabel = "BACKUP", description = "The backup directory.") Path backupDirectory,
            @Option(names = "--authority", paramLabel = "FILE", description = TrustOptions.AUTHORITY_DESCRIPTION)
                    @Nullable
                    Path authorityFile)
            throws IOException {
        BackupTrust trust = authorityFile == null ? BackupTrust.NO_CODE : BackupTrust.loadAuthorities(authorityFile);
        var timelines = new BackupTimelines(backupDirectory);
        if (!timelines.hasSeries()) {
            Backup backup = Backup.open(backupDirectory);
            var _ = RestorePoint.of(backup).verifySignatures(trust);
            printSummary(
                    backupDirectory,
                    backup.getManifest(),
                    RestorePoint.of(backup).verifyContents(new ProgressPrinter(getOutput())));
            return;
        }
        List<BackupSeries> allSeries = timelines.listSeries();
        for (BackupSeries series : allSeries) {
            if (allSeries.size() > 1) {
                getOutput().printf("Timeline %d:%n", BackupTimelines.parseNumber(series));
            }
            try {
                verifySeries(backupDirectory, series, trust);
            } catch (IOException e) {
                // A running continuous backup deletes a whole timeline once a later one has an expired full backup.
                if (series.equals(allSeries.getLast()) || !series.wasPruned()) {
                    throw e;
                }
                getOutput().println("Pruned");
            }
        }
    }

    private void verifySeries(Path backupDirectory, BackupSeries series, BackupTrust trust) throws IOException {
        List<RestorePoint> points = series.listEndPoints();
        Optional<Census> census = Optional.empty();
        long endPosition = points.getFirst().getBase().getManifest().getPosition();
        for (RestorePoint point : points) {
            Manifest manifest = point.getBase().getManifest();
            if (endPosition < manifest.getPosition()) {
                getOutput()
                        .printf(
                                "Gap, which cannot be restored: after_position=%d before_position=%d%n",
                                endPosition, manifest.getPosition());
            }
            warnOfUnsignedFiles(point.verifySignatures(trust));
            census = point.verifyUnlessPruned(new ProgressPrinter(getOutput()));
            census.ifPresent(verified -> printSummary(point.getBase().getDirectory(), manifest, verified));
            endPosition = point.getPosition();
        }
        if (census.isEmpty()) {
            // Even the last point was pruned, so the series now consists of newer files.
            verifySeries(backupDirectory, series, trust);
        }
        series.requireUsableFullBackups();
        LaterErasures.verifySeriesList(points.getLast(), backupDirectory, trust).ifPresent(getOutput()::println);
    }

    private void warnOfUnsignedFiles(int fileCount) {
        if (fileCount > 0) {
            getOutput()
                    .println(
                            "Warning: change files have no signature, so nothing proves that they are unaltered; unless release 0.5.0 or earlier wrote them, they are forged: file_count="
                                    + fileCount);
        }
    }

    @Command(name = "restore", description = "Creates the new cluster directory DIR from a backup.")
    void restoreBackup(
            @Mixin MomentOptions moment,
            @Mixin DirectoryOption directoryOption,
            @Mixin LayoutOptions layout,
            @Mixin TrustOptions trustOptions,
            @Mixin ErasureOptions erasureOptions,
            @Option(names = "--load-on-hosts", description = "Leaves the stores' data to `backup load`.")
                    boolean loadsOnHosts,
            @Option(
                            names = "--plugin-version",
                            paramLabel = "VERSION",
                            description = "Selects the plug-ins where the backup does not record which version ran.")
                    @Nullable
                    String pluginVersion)
            throws IOException {
        ClusterDirectory target = directoryOption.getDirectory();
        RestorePoint point = moment.findPoint();
        if (pluginVersion != null) {
            point = point.withPluginVersion(pluginVersion);
        }
        BackupTrust trust = trustOptions.loadTrust();
        ClusterConfig config = layout.createConfig(target, file -> {
            try {
                return Backup.loadConfig(file, moment.getBackupDirectory(), trust);
            } catch (IOException e) {
                throw new ConfigurationException(String.valueOf(e.getMessage()), e);
            }
        });
        warnOfUnsignedFiles(point.requireTrustedData(trust));
        LaterErasures erasures = erasureOptions.findErasures(point, moment.getBackupDirectory(), trust);
        WorldSettings world = new Restorer(
                        point, trust, !loadsOnHosts, erasures.list(), new ProgressPrinter(getOutput()))
                .restoreCluster(target, config);
        if (!loadsOnHosts) {
            printSummary(
                    point.getBase().getDirectory(),
                    point.getBase().getManifest(),
                    point.getBase().getManifest().census());
        }
        getOutput()
                .printf(
                        "Created %s with new keys: generation=%d token_audience=%s position=%d%n",
                        target.root(),
                        world.generation(),
                        TokenIssuer.formatAudience(world.instanceId()),
                        point.getPosition());
        getOutput().println("The files that were used end at " + point.getFilesEndTime());
        if (!trust.hasAuthorities()) {
            getOutput().println("Nothing proves that this backup is unaltered. --authority checks who has signed it.");
        }
        printErasures(erasures);
        directoryOption.printZoneWarnings(target.loadConfig());
    }

    private void printErasures(LaterErasures erasures) {
        int playerCount = erasures.list().listAllIds().size();
        if (erasures.sources().isEmpty()) {
            getOutput()
                    .println(
                            "No list of erasures was found, so a player who was erased after this backup is restored. --erasures names a list.");
        } else {
            getOutput().printf("Read the erasures: player_count=%d sources=%s%n", playerCount, erasures.sources());
        }
        erasures.messages().forEach(getOutput()::println);
        if (playerCount > 0) {
            getOutput()
                    .println(
                            "They are banned until `cluster up` applies the erasures. On several machines, run `player sync-erasures` before players return.");
        }
    }

    @Command(name = "load", description = "Loads this host's stores after `backup restore --load-on-hosts`.")
    void loadStores(@Mixin MomentOptions moment, @Mixin DirectoryOption directoryOption) throws IOException {
        List<NodeId> stores = new StoreLoader(moment.findPoint(), directoryOption.getDirectory())
                .loadStores(new ProgressPrinter(getOutput()));
        getOutput().println(stores.isEmpty() ? "No store in this directory waits for data" : "Loaded " + stores);
    }

    private void printSummary(Path backupDirectory, Manifest manifest, Census census) {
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
