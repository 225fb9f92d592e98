package dev.wildhearth.cli.inspect;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.ThrottledPrinter;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.codec.ClusterVersionException;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Searches the audit trail of a running cluster. */
@Command(name = "audit", description = "Lists who changed what, by player, entity, area, rule and time.")
public final class AuditCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--player",
            paramLabel = "ID",
            converter = Arguments.PlayerId.class,
            description =
                    "Selects the edits of this player and their machines, and all changes to the player's record.")
    private @Nullable ResourceId player;

    @Option(
            names = "--entity",
            paramLabel = "ID",
            converter = Arguments.EntityId.class,
            description = "Selects the changes and crossings of this entity, in any chunk.")
    private @Nullable ResourceId entity;

    @Option(
            names = "--area",
            paramLabel = "X,Z,WIDTH,DEPTH",
            converter = Arguments.Rectangle.class,
            description = "Selects changes to a rectangle of chunks.")
    private @Nullable ChunkRectangle area;

    @Option(
            names = "--rule",
            paramLabel = "ID",
            description = "Selects the edits of this action or machine rule. Repeatable.")
    private List<Integer> ruleIds = new ArrayList<>();

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = Arguments.Time.class,
            description = "The inclusive start: a time such as 2027-01-31T18:00:00Z, or an age such as 2h.")
    private Instant startTime = Instant.EPOCH;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Arguments.Time.class,
            description = "The exclusive end.")
    private @Nullable Instant endTime;

    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Arguments.Limit.class,
            description = "Prints the newest N matches.")
    private int limit = 1000;

    @Option(
            names = "--before",
            paramLabel = "CURSOR",
            converter = AuditCursor.Converter.class,
            description = "Continues the search that printed CURSOR with its older matches.")
    private @Nullable AuditCursor endCursor;

    @Mixin
    private final FormatOption format = new FormatOption();

    @Override
    public Integer call() throws IOException {
        try (Cluster cluster = directoryOption.openCluster()) {
            AdminSession session = AdminSession.open(cluster);
            if (entity != null) {
                requireEntities(session);
            }
            AuditQuery query = AuditQuery.ALL
                    .withTimeRange(startTime.toEpochMilli(), endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli())
                    .withFilter(DeltaFilter.ALL
                            .withRules(ruleIds)
                            .withRectangle(area)
                            .withResources(Stream.ofNullable(entity).toList()))
                    .withPlayer(player == null ? 0 : player.getPlayerId());
            var progress = new ThrottledPrinter(directoryOption.getErrorOutput());
            printResult(
                    new AuditSearch(endCursor == null ? AuditCursor.END : endCursor, limit, progress::printIfDue)
                            .findEntries(session, query),
                    directoryOption.getOutput());
        }
        return CommandLine.ExitCode.OK;
    }

    /** Stores of the previous release would misread the filter. A command learns the version from its first reply. */
    private static void requireEntities(AdminSession session) {
        var _ = session.fetchLogStatus();
        if (session.getClusterVersion() < EntityState.CLUSTER_VERSION) {
            throw new ClusterException(ClusterVersionException.formatMessage(
                    "entities", EntityState.CLUSTER_VERSION, session.getClusterVersion()));
        }
    }

    private void printResult(AuditSearch.Result result, PrintWriter output) throws IOException {
        if (format.printsJson) {
            output.println(format.formatReport(result));
            return;
        }
        result.entries().forEach(entry -> output.println(entry.formatText()));
        output.printf("Listed the newest %d of %d matches.%n", result.entries().size(), result.matchCount());
        if (result.nextBefore() != null) {
            output.printf("For older matches, add --before %s.%n", result.nextBefore());
        }
        if (result.trimmedUntil() != null) {
            output.printf(
                    "Incomplete: retention or a restore may have deleted matches up to %s.%n", result.trimmedUntil());
        }
    }
}
