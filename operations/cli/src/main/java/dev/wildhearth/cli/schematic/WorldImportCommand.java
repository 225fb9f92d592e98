package dev.wildhearth.cli.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.schematic.AreaReader;
import dev.wildhearth.schematic.ChunkSender;
import dev.wildhearth.schematic.ImportOptions;
import dev.wildhearth.schematic.ImportPlan;
import dev.wildhearth.schematic.ImportProgress;
import dev.wildhearth.schematic.Schematic;
import dev.wildhearth.schematic.SchematicException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.imports.ChunkImport;
import dev.wildhearth.world.imports.ImportCounts;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a schematic into the running world. */
@Command(name = "import", description = "Replaces an area of the running world with a Sponge schematic.")
public final class WorldImportCommand implements Callable<Integer> {
    record Report(
            boolean isPreview,
            String lowestCorner,
            String highestCorner,
            long importedChunkCount,
            long previouslyImportedChunkCount,
            long createdContainerCount,
            long createdItemCount,
            long removedContainerCount,
            long destroyedItemCount,
            long removedMachineCount,
            long omittedItemCount,
            long omittedEntityCount,
            long omittedBlockDataCount) {}

    @Mixin
    private final SchematicOptions options = new SchematicOptions();

    @Option(
            names = "--at",
            required = true,
            paramLabel = "X,Y,Z",
            converter = Arguments.Block.class,
            description = "The block for the schematic's lowest corner.")
    private @Nullable BlockPosition origin;

    @Option(
            names = "--label",
            paramLabel = "TEXT",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Makes this a new import of a file that was imported there before, with new items.")
    private String label = "";

    @Option(
            names = "--container-block",
            paramLabel = "NAME",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A block of the game, other than a chest, that may receive the file's items. Repeatable.")
    private List<String> containerBlocks = new ArrayList<>();

    @Option(
            names = "--apply",
            description = "Changes the world, which cannot be reverted. Without it, prints a preview.")
    private boolean appliesChanges;

    @Option(
            names = "--max-chunks-per-second",
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Slows the import, so that it leaves more of the disks to players.")
    private int maxChunksPerSecond = Integer.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        if (maxChunksPerSecond < 1) {
            throw new SchematicException("--max-chunks-per-second must be positive: value=" + maxChunksPerSecond);
        }
        options.printReport(this::runImport);
        return CommandLine.ExitCode.OK;
    }

    private Report runImport(Cluster cluster) {
        PrintWriter errorOutput = options.directoryOption.getErrorOutput();
        AreaReader reader = SchematicOptions.openSnapshot(cluster);
        ImportPlan plan = createPlan(cluster, reader);
        ImportProgress result;
        if (appliesChanges) {
            var bar = new ProgressBar(errorOutput, "Importing", plan.chunks().size());
            result = ChunkSender.sendChunks(
                            cluster.getAdminContext(),
                            plan,
                            maxChunksPerSecond,
                            progress -> bar.showProgress(progress.countFinishedChunks()))
                    .join();
        } else {
            result = plan.previewChanges(reader);
            errorOutput.println("This is a preview, and nothing has changed. Add --apply to make these changes.");
        }
        if (result.earlierChunkCount() > 0) {
            errorOutput.println("Chunks that already have this import stay as they are. To import the file there again,"
                    + " with new items, add a new --label: previously_imported_chunk_count="
                    + result.earlierChunkCount());
        }
        errorOutput.flush();
        ImportCounts counts = result.counts();
        return new Report(
                !appliesChanges,
                plan.box().min().toString(),
                plan.box().max().toString(),
                counts.chunkCount(),
                result.earlierChunkCount(),
                counts.createdContainerCount(),
                counts.createdItemCount(),
                counts.removedContainerCount(),
                counts.destroyedItemCount(),
                counts.removedMachineCount(),
                plan.omittedItemCount(),
                plan.omittedEntityCount(),
                plan.omittedBlockDataCount());
    }

    private ImportPlan createPlan(Cluster cluster, AreaReader reader) {
        Schematic schematic = Schematic.readFile(options.getFile());
        AdminSession session = AdminSession.open(cluster);
        // A command learns the cluster version from its first answer.
        var _ = session.fetchLogStatus();
        if (session.getClusterVersion() < ChunkImport.CLUSTER_VERSION) {
            throw new SchematicException(ClusterVersionException.formatMessage(
                    "world import", ChunkImport.CLUSTER_VERSION, session.getClusterVersion()));
        }
        return ImportPlan.create(
                schematic,
                options.loadMapping(cluster),
                reader,
                new ImportOptions(requireNonNull(origin), label, containerBlocks));
    }
}
