package dev.wildhearth.cli.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.MarkerSnapshot;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.inspect.FormatOption;
import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.schematic.AreaReader;
import dev.wildhearth.schematic.NameMapping;
import dev.wildhearth.schematic.SchematicException;
import dev.wildhearth.undo.UndoClients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and steps that {@code world import} and {@code world export} share. */
final class SchematicOptions {
    interface ReportSupplier {
        Record createReport(Cluster cluster);
    }

    @Mixin
    final DirectoryOption directoryOption = new DirectoryOption();

    @Parameters(paramLabel = "FILE", description = "The Sponge schematic, such as town.schem.")
    private @Nullable Path file;

    @Option(
            names = "--mapping",
            paramLabel = "FILE",
            description = "Lines such as `minecraft:andesite = stone`, with a name of the file and one of the game.")
    private @Nullable Path mappingFile;

    @Mixin
    private final FormatOption format = new FormatOption();

    Path getFile() {
        return requireNonNull(file);
    }

    /** Uses the names of the game that the workers run. */
    NameMapping loadMapping(Cluster cluster) {
        return new NameMapping(
                UndoClients.open(cluster.getAdminContext(), cluster.getWorldSettings())
                        .fetchContent(),
                Optional.ofNullable(mappingFile));
    }

    /** The first read captures the snapshot. */
    static AreaReader openSnapshot(Cluster cluster) {
        return new AreaReader(cluster.getWorldSettings(), new AreaReader.PageSource() {
            private @Nullable MarkerSnapshot snapshot;

            @Override
            public ExportPage exportPage(int partition, long startKey) {
                if (snapshot == null) {
                    snapshot = MarkerSnapshot.capture(cluster);
                }
                return snapshot.exportPage(partition, startKey);
            }
        });
    }

    void printReport(ReportSupplier supplier) throws IOException {
        try (Cluster cluster = directoryOption.openCluster()) {
            directoryOption.getOutput().println(format.formatReport(supplier.createReport(cluster)));
        } catch (OutOfMemoryError e) {
            throw new SchematicException(
                    "the area does not fit the command's heap; divide it, or set -Xmx in WILDHEARTH_JAVA_OPTIONS: max_heap_bytes="
                            + Runtime.getRuntime().maxMemory(),
                    e);
        }
    }
}
