package dev.wildhearth.cli.inspect;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.ThrottledPrinter;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints all that is stored about one player. It holds one page of audit entries in memory. */
@Command(name = "export", description = "Prints all that is stored about a player as JSON.")
public final class PlayerExportCommand implements Callable<Integer> {
    private static final int PAGE_ENTRY_COUNT = 100_000;

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--player",
            required = true,
            paramLabel = "ID",
            converter = Arguments.PlayerId.class,
            description = "The player id.")
    private @Nullable ResourceId player;

    @Override
    public Integer call() throws IOException {
        ResourceId recordId = requireNonNull(player);
        var mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        PrintWriter output = directoryOption.getOutput();
        try (Cluster cluster = directoryOption.openCluster()) {
            AdminSession session = AdminSession.open(cluster);
            ObjectNode report = mapper.valueToTree(PlayerReport.readFrom(cluster, session, recordId));
            // A failure leaves the document unterminated, so that no parser takes it for complete.
            JsonGenerator generator = mapper.createGenerator(output).useDefaultPrettyPrinter();
            generator.writeStartObject();
            generator.writeStringField("exported_at", Instant.now().toString());
            for (Map.Entry<String, JsonNode> field : report.properties()) {
                generator.writeObjectField(field.getKey(), field.getValue());
            }
            writeAuditEntries(session, recordId, generator);
            generator.writeEndObject();
            generator.flush();
        }
        output.println();
        if (output.checkError()) {
            throw new IOException("cannot write the export to standard output");
        }
        return CommandLine.ExitCode.OK;
    }

    /** Omits the changes to other players' records, which are their data. */
    private void writeAuditEntries(AdminSession session, ResourceId recordId, JsonGenerator generator)
            throws IOException {
        var progress = new ThrottledPrinter(directoryOption.getErrorOutput());
        generator.writeArrayFieldStart("audit_entries");
        AuditCursor cursor = AuditCursor.END;
        while (true) {
            AuditSearch.Result page = new AuditSearch(cursor, PAGE_ENTRY_COUNT, progress::printIfDue)
                    .findEntries(session, AuditQuery.ALL.withPlayer(recordId.getPlayerId()));
            for (AuditEntry entry : page.entries().reversed()) {
                if (!entry.resource().startsWith("player(") || entry.resource().equals(recordId.toString())) {
                    generator.writeObject(entry);
                }
            }
            if (page.nextBefore() == null) {
                generator.writeEndArray();
                generator.writeStringField("audit_trimmed_until", page.trimmedUntil());
                return;
            }
            cursor = new AuditCursor.Converter().convert(page.nextBefore());
        }
    }
}
