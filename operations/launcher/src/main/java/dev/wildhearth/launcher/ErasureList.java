package dev.wildhearth.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.ResourceId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The erased players of a world, in a file that outlives the cluster's data, so that a restore can erase them again.
 *
 * @param instanceIds the world, and those from whose backups it was restored
 * @param pendingPlayerIds the players whose erasure was requested, but not confirmed by this directory's cluster
 */
public record ErasureList(SortedSet<Long> instanceIds, SortedSet<Long> playerIds, SortedSet<Long> pendingPlayerIds) {
    public static final String FILE_NAME = "erasures.json";

    private static final String LOCK_FILE_NAME = ".erasures.lock";
    private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

    public ErasureList {
        Stream.concat(playerIds.stream(), pendingPlayerIds.stream()).forEach(playerId -> {
            var _ = ResourceId.ofPlayer(playerId);
        });
    }

    public static ErasureList createEmpty(long instanceId) {
        return new ErasureList(new TreeSet<>(Set.of(instanceId)), new TreeSet<>(), new TreeSet<>());
    }

    /** {@code path} is a list, or a directory with one. */
    public static Optional<ErasureList> findList(Path path) {
        Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
        if (!Files.isRegularFile(file)) {
            return Optional.empty();
        }
        try {
            return Optional.of(MAPPER.readerFor(ErasureList.class).<ErasureList>readValue(DurableFiles.readText(file)));
        } catch (JsonProcessingException | NullPointerException e) {
            throw new ConfigurationException(
                    "%s: not a list of erasures; replace it with a copy, or delete it and run `player sync-erasures`"
                            .formatted(file),
                    e);
        }
    }

    /**
     * Returns the empty list of an administrator's directory that has never had the file, which release 0.5.0 writes only
     * at the first erasure. Every write leaves the lock file, so a deleted list does not count as empty.
     */
    public static Optional<ErasureList> findUnwrittenList(Path path) {
        var directory = new ClusterDirectory(path);
        return Files.exists(directory.getCredentialFile(NodeRuntime.ADMIN_ID))
                        && Files.notExists(path.resolve(LOCK_FILE_NAME))
                ? WorldSection.findInstanceId(directory).stream()
                        .mapToObj(ErasureList::createEmpty)
                        .findFirst()
                : Optional.empty();
    }

    /** Writes an empty list for a new world, in place of any other. */
    static void initializeList(Path directory, long instanceId) {
        DurableFiles.deleteRecursively(directory.resolve(FILE_NAME));
        updateList(directory, instanceId, UnaryOperator.identity());
    }

    /** Replaces the list of {@code directory}, unless {@code change} returns an equal one. Concurrent commands take turns. */
    public static void updateList(Path directory, long instanceId, UnaryOperator<ErasureList> change) {
        Path lockFile = directory.resolve(LOCK_FILE_NAME);
        try (var _ = Polling.waitForValue(
                () -> ProcessLock.tryAcquire(lockFile),
                LOCK_TIMEOUT,
                () -> "another command is changing the list of erasures: lock_file=" + lockFile)) {
            Optional<ErasureList> previous = findList(directory);
            if (previous.filter(list -> !list.instanceIds.contains(instanceId)).isPresent()) {
                throw new ConfigurationException("%s: the list belongs to another world: instance_id=%d"
                        .formatted(directory.resolve(FILE_NAME), instanceId));
            }
            ErasureList list = change.apply(previous.orElseGet(() -> createEmpty(instanceId)));
            if (!previous.equals(Optional.of(list))) {
                list.writeTo(directory);
            }
        }
    }

    public void writeTo(Path directory) {
        DurableFiles.replaceFile(
                directory.resolve(FILE_NAME), MAPPER.valueToTree(this).toPrettyString() + "\n");
    }

    public SortedSet<Long> listAllIds() {
        return unite(playerIds, pendingPlayerIds);
    }

    /** Adds the worlds of {@code other}, and its players as pending. */
    public ErasureList withRequestsOf(ErasureList other) {
        return new ErasureList(
                unite(instanceIds, other.instanceIds), playerIds, unite(pendingPlayerIds, other.listAllIds()));
    }

    public ErasureList withConfirmedIds(Collection<Long> confirmedIds) {
        return new ErasureList(instanceIds, unite(playerIds, confirmedIds), pendingPlayerIds)
                .withoutPendingIds(confirmedIds);
    }

    ErasureList withPendingId(long playerId) {
        return new ErasureList(instanceIds, playerIds, unite(pendingPlayerIds, Set.of(playerId)));
    }

    ErasureList withoutPendingIds(Collection<Long> removedIds) {
        var remainingIds = new TreeSet<>(pendingPlayerIds);
        removedIds.forEach(remainingIds::remove);
        return new ErasureList(instanceIds, playerIds, remainingIds);
    }

    private static SortedSet<Long> unite(Collection<Long> first, Collection<Long> second) {
        var union = new TreeSet<>(first);
        union.addAll(second);
        return union;
    }
}
