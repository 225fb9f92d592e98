package dev.wildhearth.cli.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.inspect.Arguments;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.schematic.NameMapping;
import dev.wildhearth.schematic.SchematicException;
import dev.wildhearth.schematic.SchematicWriter;
import dev.wildhearth.schematic.WorldBox;
import dev.wildhearth.world.BlockPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Saves an area of the running world as a schematic. */
@Command(name = "export", description = "Writes an area of the running world to a new Sponge schematic.")
public final class WorldExportCommand implements Callable<Integer> {
    record Report(
            String lowestCorner,
            String highestCorner,
            long chunkCount,
            long containerCount,
            long itemCount,
            long omittedMachineCount,
            long omittedEntityCount) {}

    @Mixin
    private final SchematicOptions options = new SchematicOptions();

    @Option(
            names = "--area",
            required = true,
            paramLabel = "X,Z,WIDTH,DEPTH",
            converter = Arguments.Rectangle.class,
            description = "The rectangle of chunks.")
    private @Nullable ChunkRectangle area;

    @Option(names = "--min-y", paramLabel = "Y", description = "The lowest layer.")
    private int minY;

    @Option(names = "--max-y", paramLabel = "Y", description = "The highest layer.")
    private int maxY = BlockPosition.WORLD_HEIGHT - 1;

    @Override
    public Integer call() throws IOException {
        if (minY < 0 || minY > maxY || maxY >= BlockPosition.WORLD_HEIGHT) {
            throw new SchematicException("--min-y and --max-y must ascend within 0 to %d: min_y=%d max_y=%d"
                    .formatted(BlockPosition.WORLD_HEIGHT - 1, minY, maxY));
        }
        if (Files.exists(options.getFile())) {
            throw new SchematicException("the file exists; delete it, or name another: file=" + options.getFile());
        }
        options.printReport(cluster -> runExport(cluster, requireNonNull(area)));
        return CommandLine.ExitCode.OK;
    }

    private Report runExport(Cluster cluster, ChunkRectangle chunks) {
        int side = BlockPosition.CHUNK_SIDE;
        WorldBox box = WorldBox.of(
                cluster.getWorldSettings(),
                new BlockPosition(chunks.minChunkX() * side, minY, chunks.minChunkZ() * side),
                chunks.widthChunks() * side,
                maxY - minY + 1,
                chunks.depthChunks() * side);
        NameMapping mapping = options.loadMapping(cluster);
        var bar = new ProgressBar(
                options.directoryOption.getErrorOutput(),
                "Reading",
                (long) chunks.widthChunks() * chunks.depthChunks());
        SchematicWriter.Summary summary = SchematicWriter.exportArea(
                SchematicOptions.openSnapshot(cluster), box, mapping, options.getFile(), bar::showProgress);
        return new Report(
                box.min().toString(),
                box.max().toString(),
                summary.chunkCount(),
                summary.containerCount(),
                summary.itemCount(),
                summary.omittedMachineCount(),
                summary.omittedEntityCount());
    }
}
