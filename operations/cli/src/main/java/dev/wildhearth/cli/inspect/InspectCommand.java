package dev.wildhearth.cli.inspect;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Read-only queries of a running cluster. None of them takes a lease. */
@Command(
        name = "inspect",
        description = "Shows a chunk, a block, a player, a named record, a lease or the hottest chunks.")
public final class InspectCommand {
    record BlockReport(String location, String resource, int blockType) {}

    interface Query {
        Record createReport(AdminSession session) throws InterruptedException;
    }

    /** The options of every query. */
    static final class QueryOptions {
        @Mixin
        private final DirectoryOption directoryOption = new DirectoryOption();

        @Mixin
        private final FormatOption format = new FormatOption();

        void printReport(Query query) throws IOException, InterruptedException {
            try (Cluster cluster = directoryOption.openCluster()) {
                directoryOption
                        .getOutput()
                        .println(format.formatReport(query.createReport(AdminSession.open(cluster))));
            }
        }

        void printReport(ResourceId id, Query query) throws IOException, InterruptedException {
            printReport(session -> {
                if (!session.getWorld().contains(id)) {
                    throw new ClusterException("chunk is outside the world: chunk=%s side_chunks=%d"
                            .formatted(id, session.getWorld().sideChunks()));
                }
                return query.createReport(session);
            });
        }

        void printResource(ResourceId id) throws IOException, InterruptedException {
            printReport(id, session -> ResourceReport.of(session.readResource(id), session.getWorld()));
        }
    }

    @Command(name = "chunk", description = "Shows a chunk's containers, machines and custom data.")
    void inspectChunk(
            @Parameters(paramLabel = "X,Z", converter = Arguments.ChunkId.class, description = "Chunk coordinates.")
                    ResourceId id,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        options.printResource(id);
    }

    @Command(name = "player", description = "Shows a player's inventory, saved position and custom data.")
    void inspectPlayer(
            @Parameters(paramLabel = "ID", converter = Arguments.PlayerId.class, description = "The player id.")
                    ResourceId id,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        options.printResource(id);
    }

    @Command(name = "record", description = "Shows a named record's containers and custom data.")
    void inspectRecord(
            @Parameters(paramLabel = "NAME", converter = Arguments.RecordId.class, description = "The record's name.")
                    ResourceId id,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        options.printResource(id);
    }

    @Command(name = "block", description = "Shows a block's type and chunk.")
    void inspectBlock(
            @Parameters(paramLabel = "X,Y,Z", converter = Arguments.Block.class, description = "Block coordinates.")
                    BlockPosition position,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        ResourceId id = position.getChunkId();
        options.printReport(
                id,
                session -> new BlockReport(
                        position.toString(),
                        id.toString(),
                        ((Chunk) session.readResource(id)).getBlock(position.getBlockIndex())));
    }

    @Command(name = "lease", description = "Shows a lease's holder and waiters.")
    void inspectLease(
            @Parameters(
                            paramLabel = "X,Z|ID|record:NAME",
                            converter = Arguments.AnyResourceId.class,
                            description = "Chunk coordinates, a player id or a record's name.")
                    ResourceId id,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        options.printReport(id, session -> LeaseReport.of(id, session.inspectLease(id)));
    }

    @Command(name = "hottest", description = "Lists the chunks with the most saved changes during a sample.")
    void inspectHottestChunks(
            @Option(
                            names = "--sample",
                            paramLabel = "DURATION",
                            defaultValue = "3s",
                            description = "The length of the sample.")
                    Duration duration,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "10",
                            converter = Arguments.Limit.class,
                            description = "The number of chunks.")
                    int limit,
            @Mixin QueryOptions options)
            throws IOException, InterruptedException {
        options.printReport(session -> HotChunkReport.sampleChunks(session, duration, limit));
    }
}
