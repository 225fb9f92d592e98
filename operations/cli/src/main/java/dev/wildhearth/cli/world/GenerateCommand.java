package dev.wildhearth.cli.world;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.ChunkSizes;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        description = {
            "Stores generated terrain on the chunk stores of a running cluster.",
            "It changes no edit. The stores continue if this command or a store is interrupted. Running it with other"
                    + " options replaces the stored terrain."
        })
final class GenerateCommand implements Runnable {
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    static final class RegionConverter implements CommandLine.ITypeConverter<GenerationPlan.Region> {
        private static final Pattern FORMAT = Pattern.compile("\\d{1,9}(,\\d{1,9}){3,4}");

        @Override
        public GenerationPlan.Region convert(String text) {
            if (!FORMAT.matcher(text).matches()) {
                throw new CommandLine.TypeConversionException("region must be X,Z,WIDTH,DEPTH[,BYTES]: region=" + text);
            }
            int[] values = Arrays.stream(text.split(",", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            try {
                return new GenerationPlan.Region(
                        new ChunkRectangle(values[0], values[1], values[2], values[3]),
                        values.length > 4 ? values[4] : 0);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--chunk-bytes",
            paramLabel = "BYTES",
            description = "For benchmarks: pads each chunk to this stored size with incompressible custom data.")
    private int chunkBytes;

    @Option(
            names = "--region",
            paramLabel = "X,Z,WIDTH,DEPTH[,BYTES]",
            converter = RegionConverter.class,
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A rectangle of chunks, optionally with a larger padded size. Repeatable.")
    private List<GenerationPlan.Region> regions = new ArrayList<>();

    @Option(names = "--regions-only", description = "Stores the regions instead of the whole world.")
    private boolean storesRegionsOnly;

    @Option(
            names = "--as-edited",
            description =
                    "For benchmarks: stores the chunks permanently as ordinary data, which is copied and backed up. It skips chunks that have data. If it is interrupted, run it again.")
    private boolean storesAsEdited;

    private long lastProgressNanos;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            GenerationPlan plan = createPlan(cluster.getWorldSettings());
            AdminSession session = AdminSession.open(cluster);
            long startNanos = System.nanoTime();
            lastProgressNanos = startNanos;
            GenerationProgress result = storesAsEdited
                    ? session.loadWorld(plan, this::printProgress)
                    : session.generateWorld(plan, this::printProgress);
            directoryOption
                    .getOutput()
                    .printf(
                            "Finished in %d s: %s%n",
                            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), formatProgress(result));
        }
    }

    private GenerationPlan createPlan(WorldSettings world) {
        if (chunkBytes < 0 || chunkBytes > ChunkSizes.MAX_BYTES) {
            throw new ConfigurationException(
                    "--chunk-bytes must be from 0 to %d: chunk_bytes=%d".formatted(ChunkSizes.MAX_BYTES, chunkBytes));
        }
        if (storesRegionsOnly && regions.isEmpty()) {
            throw new ConfigurationException("--regions-only needs at least one --region");
        }
        var plannedRegions = new ArrayList<GenerationPlan.Region>();
        if (!storesRegionsOnly) {
            plannedRegions.add(new GenerationPlan.Region(ChunkRectangle.ofWorld(world), chunkBytes));
        }
        for (GenerationPlan.Region region : regions) {
            if (!region.rectangle().intersectsSquare(ResourceId.ofChunk(0, 0), world.sideChunks())) {
                throw new ConfigurationException("--region is outside the world: x=%d z=%d side_chunks=%d"
                        .formatted(
                                region.rectangle().minChunkX(),
                                region.rectangle().minChunkZ(),
                                world.sideChunks()));
            }
            plannedRegions.add(region);
            if (storesRegionsOnly && chunkBytes > 0) {
                plannedRegions.add(new GenerationPlan.Region(region.rectangle(), chunkBytes));
            }
        }
        return new GenerationPlan(plannedRegions);
    }

    private void printProgress(GenerationProgress progress) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            directoryOption.getOutput().println(formatProgress(progress));
        }
    }

    private String formatProgress(GenerationProgress progress) {
        String format = storesAsEdited
                ? "%d of %d partitions, %,d chunks, %,d MiB"
                : "%d of %d partition copies, %,d chunk copies, %,d MiB";
        return format.formatted(
                progress.completedCopyCount(), progress.copyCount(), progress.chunkCount(), progress.byteCount() >> 20);
    }
}
