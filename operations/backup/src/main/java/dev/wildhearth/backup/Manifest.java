package dev.wildhearth.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/**
 * Describes a backup.
 *
 * @param createdAt the time of the marker by the commit log's clock, in ISO 8601 form
 * @param hostCreatedAt the same moment by the clock of the host that wrote the backup
 * @param hostBootId the origin of {@code hostUptimeMillis}; empty before format version 3
 * @param hostUptimeMillis the same moment by that host's monotonic clock
 * @param logIncarnation the {@linkplain QualifiedPosition incarnation} that assigned the marker's position, or 0 if unknown
 * @param rolloutNumber the deployment of the backup's plug-ins, or 0 if none is known
 * @param worldTimeMillis the world time from which a restore continues, or 0 if unknown
 * @param clusterVersion at least that of all data in the backup; a restored cluster starts with it
 * @param census the stores' own count at the marker, which is not derived from the backup's files
 */
public record Manifest(
        int formatVersion,
        String createdAt,
        String hostCreatedAt,
        String hostBootId,
        long hostUptimeMillis,
        long logIncarnation,
        long rolloutNumber,
        long worldTimeMillis,
        int clusterVersion,
        WorldSettings world,
        Census census) {
    static final String FILE_NAME = "manifest.json";
    static final int FORMAT_VERSION = 3;

    /** Writes record components only, and no derived property. */
    static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .build();

    static Manifest readFrom(Path directory) throws IOException {
        return parse(Files.readString(directory.resolve(FILE_NAME)));
    }

    static Manifest parse(String text) throws IOException {
        JsonNode document = MAPPER.readTree(text);
        int version = document.path("format_version").asInt();
        if (version < 1 || version > FORMAT_VERSION || !(document instanceof ObjectNode fields)) {
            throw new BackupException("unsupported backup format: format_version=%d supported_version=%d"
                    .formatted(version, FORMAT_VERSION));
        }
        if (version < 2) {
            fields.put("host_created_at", fields.path("created_at").asText())
                    .put("log_incarnation", 0)
                    .put("rollout_number", 0);
        }
        if (version < 3) {
            fields.put("host_boot_id", "").put("host_uptime_millis", 0);
        }
        fields.put("world_time_millis", fields.path("world_time_millis").asLong(0));
        int clusterVersion = fields.path("cluster_version").asInt(VersionGate.BASE_VERSION);
        fields.put("cluster_version", clusterVersion);
        // A later release's backup stays listed, so that a restore refuses it instead of taking an earlier one.
        ObjectReader reader = clusterVersion > Release.CURRENT.maxClusterVersion()
                ? MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                : MAPPER.reader();
        return reader.treeToValue(document, Manifest.class);
    }

    static void requireSupportedVersion(int clusterVersion, Path path) throws BackupException {
        Release release = Release.CURRENT;
        if (clusterVersion > release.maxClusterVersion()) {
            throw new BackupException(
                    "the backup needs a later release: path=%s cluster_version=%d release=%s supported_versions=%s"
                            .formatted(path, clusterVersion, release.name(), release.formatRange()));
        }
    }

    public long getPosition() {
        return census.position();
    }

    public Instant getCreationTime() {
        return Instant.parse(createdAt);
    }

    HostTime getHostTime() {
        return new HostTime(Instant.parse(hostCreatedAt).toEpochMilli(), hostBootId, hostUptimeMillis);
    }

    QualifiedPosition getWitness() {
        return new QualifiedPosition(getPosition(), logIncarnation);
    }

    void writeTo(Path directory) throws IOException {
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), formatText());
    }

    String formatText() throws IOException {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
    }

    void verifyCensus(ItemCounter counter) throws BackupException {
        Census actual = counter.toCensus(census.position());
        if (!actual.equals(census)) {
            throw new BackupException(
                    "census differs from the manifest: expected=%s actual=%s".formatted(census, actual));
        }
    }
}
