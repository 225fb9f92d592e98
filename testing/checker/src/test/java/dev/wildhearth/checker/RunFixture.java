package dev.wildhearth.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EditBlockBuilder;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceWriter;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.checker.format.HistoryRecord;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.EventKind;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.Permissions;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.checker.format.StorageManifest;
import dev.wildhearth.checker.format.StorageManifest.Partition;
import dev.wildhearth.checker.format.StorageManifest.Replica;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.StorageRecord.Commit;
import dev.wildhearth.checker.format.StorageRecord.Delta;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.checker.format.TerrainDecoder;
import dev.wildhearth.checker.format.Write;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.GrantItems;
import dev.wildhearth.protocol.game.PlaceBlock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds the evidence of a run by hand. The world is all air, with chunks in partition 0 and players in partition 1. It
 * starts valid, with one worker session and {@link #INITIAL_STONE_COUNT} stones in the inventory of player 1.
 */
final class RunFixture {
    static final long PLAYER_ID = 1;
    static final long SESSION_ID = 1;
    static final int STONE = 1;
    static final int DIRT = 2;
    static final int INITIAL_STONE_COUNT = 10;
    static final Position POSITION = createPosition(1);
    static final long CHUNK_ID = Location.ofBlock(POSITION).resourceId();
    static final Location INVENTORY = Location.ofInventory(PLAYER_ID);
    static final String WORKER = "worker-1";
    static final List<String> LOCK_REPLICAS = List.of("lock-1", "lock-2", "lock-3");

    private static final GeneratedWorld WORLD = new GeneratedWorld() {
        @Override
        public int getPartition(long resourceId) {
            return (int) (resourceId % 2);
        }

        @Override
        public TerrainBlocks generateTerrain(long chunkId) {
            return new TerrainDecoder(new byte[16]);
        }
    };

    record ResourceWrite(long resourceId, Write write) {}

    final List<HistoryRecord> history = new ArrayList<>(List.of(new HistoryRecord.Shard(0, 1)));
    final List<Delta> deltas = new ArrayList<>();
    final List<LeaseRecord> journal = new ArrayList<>();
    final FaultTimeline faults = new FaultTimeline();
    /** Alters the records of the second replica of each partition. */
    Consumer<List<StorageRecord>> replicaCorruption = _ -> {};

    /** Chunks that a bulk load filled before the run, and that no edit changes. */
    final List<ResourceState> loadedChunks = new ArrayList<>();

    /** The sender's permissions in the edits that follow. */
    Permissions permissions = Permissions.ADMIN;

    int expectedReplicaCount = 2;
    long trimmedPosition;
    long nowMillis = 1000;

    private final Path directory;
    private final Map<Long, Long> versions = new HashMap<>();
    private final Map<Long, Long> closeMillisByPosition = new HashMap<>();
    private final Map<Long, Long> tokens = new HashMap<>();
    private final Map<Long, Long> sequenceNumbers = new HashMap<>();
    private long position;
    private long lastToken;
    private long nextEventIndex;

    RunFixture(Path directory) {
        this.directory = directory;
        journal.add(new LeaseRecord.JournalHeader(LOCK_REPLICAS.getFirst(), LOCK_REPLICAS));
        journal.add(new LeaseRecord.SessionOwner(SESSION_ID, WORKER));
        addLeaseEvent(EventKind.SESSION_START, SESSION_ID, 0, 0);
        grantItems(PLAYER_ID, STONE, INITIAL_STONE_COUNT);
    }

    static Position createPosition(int x) {
        return Position.newBuilder().setX(x).setY(200).setZ(3).build();
    }

    static Items createItems(int type, int count) {
        return Items.newBuilder().setType(type).setCount(count).build();
    }

    static PlaceBlock createPlacement(Position position) {
        return PlaceBlock.newBuilder().setPosition(position).setBlockType(STONE).build();
    }

    static ResourceWrite writeBlock(Position position, int blockType) {
        Location location = Location.ofBlock(position);
        return new ResourceWrite(location.resourceId(), new Write.BlockWrite(location.index(), blockType));
    }

    /** Each item type has the slot with its own number. */
    static ResourceWrite writeSlot(Location container, int itemType, int count) {
        return new ResourceWrite(
                container.resourceId(), new Write.SlotWrite(container.index(), itemType, itemType, count, 0));
    }

    static ResourceWrite writeContainer(Location container) {
        return new ResourceWrite(container.resourceId(), new Write.ContainerWrite(container.index(), true));
    }

    static ResourceWrite writeOutcome(long playerId, long sequenceNumber, EditStatus status) {
        return new ResourceWrite(ResourceIds.ofPlayer(playerId), new Write.OutcomeWrite(sequenceNumber, status));
    }

    void grantItems(long playerId, int itemType, int count) {
        saveEdit(
                playerId,
                ActionId.GRANT_ITEMS,
                GrantItems.newBuilder().addItems(createItems(itemType, count)).build(),
                writeSlot(Location.ofInventory(playerId), itemType, count));
    }

    void placeStone(Position target, int remainingCount) {
        saveEdit(
                PLAYER_ID,
                ActionId.PLACE_BLOCK,
                createPlacement(target),
                writeBlock(target, STONE),
                writeSlot(INVENTORY, STONE, remainingCount));
    }

    /** Adds an edit that is acknowledged and stored with {@code writes}, and returns its sequence number. */
    long saveEdit(long playerId, ActionId actionId, MessageLite payload, ResourceWrite... writes) {
        long sequenceNumber = sendEdit(playerId, actionId, payload, EditStatus.SAVED);
        var outcome = writeOutcome(playerId, sequenceNumber, EditStatus.SAVED);
        commitWrites(
                playerId,
                sequenceNumber,
                actionId.getNumber(),
                Stream.concat(Stream.of(writes), Stream.of(outcome)).toArray(ResourceWrite[]::new));
        return sequenceNumber;
    }

    /** Adds an edit to the client history only, and returns its sequence number. */
    long sendEdit(long playerId, ActionId actionId, MessageLite payload, EditStatus status) {
        long sequenceNumber = sequenceNumbers.merge(playerId, 1L, Long::sum);
        addRequest(new SentEdit(
                playerId,
                permissions,
                sequenceNumber,
                actionId.getNumber(),
                payload.toByteArray(),
                status,
                nowMillis,
                nowMillis + 10));
        return sequenceNumber;
    }

    void addRequest(SentEdit edit) {
        var block = new EditBlockBuilder(edit.playerId(), edit.permissions());
        block.addEdit(edit);
        HistoryRecord.EditBlock record = block.takeBlock();
        history.add(
                edit.permissions() == Permissions.UNRECORDED
                        ? new HistoryRecord.ReleasedEditBlock(record.playerId(), record.encodedEdits())
                        : record);
    }

    /** Adds an edit to the audit trail only. */
    void commitWrites(long playerId, long sequenceNumber, int ruleId, ResourceWrite... writes) {
        Map<Long, List<Write>> writesByResource = Stream.of(writes)
                .collect(Collectors.groupingBy(
                        ResourceWrite::resourceId,
                        TreeMap::new,
                        Collectors.mapping(ResourceWrite::write, Collectors.toList())));
        var commit = new Commit(++position, playerId, sequenceNumber, ruleId, writesByResource.size());
        closeMillisByPosition.put(position, nowMillis);
        writesByResource.forEach((resourceId, resourceWrites) -> {
            if (!tokens.containsKey(resourceId)) {
                replaceLease(resourceId);
            }
            deltas.add(new Delta(
                    commit,
                    resourceId,
                    versions.merge(resourceId, 1L, Long::sum),
                    tokens.get(resourceId),
                    resourceWrites));
        });
    }

    void replaceLease(long resourceId) {
        Long previousToken = tokens.put(resourceId, ++lastToken);
        if (previousToken != null) {
            addLeaseEvent(EventKind.RELEASE, SESSION_ID, resourceId, previousToken);
        }
        addLeaseEvent(EventKind.GRANT, SESSION_ID, resourceId, lastToken);
    }

    void addLeaseEvent(EventKind kind, long sessionId, long resourceId, long token) {
        journal.add(new LeaseRecord.LeaseEvent(
                nextEventIndex++, kind, sessionId, resourceId, token, nowMillis, nowMillis + 5));
    }

    void replaceLastDelta(long version, long token) {
        Delta delta = deltas.removeLast();
        deltas.add(new Delta(delta.commit(), delta.resourceId(), version, token, delta.writes()));
    }

    /** Asserts that the checker finds exactly the violations of {@code expectedInvariants}. */
    CheckResult assertViolations(Invariant... expectedInvariants) {
        writeEvidence();
        CheckResult checkResult = checkEvidence();
        assertThat(checkResult.violationCounts().keySet())
                .as("%s", checkResult)
                .containsExactlyInAnyOrder(expectedInvariants);
        return checkResult;
    }

    void assertValid() {
        assertThat(assertViolations().getInvariants()).doesNotContainValue(false);
    }

    CheckResult checkEvidence() {
        return Checker.checkRun(List.of(directory), _ -> WORLD);
    }

    void writeEvidence() {
        EvidenceWriter.writeRecords(directory.resolve("shard-0.history"), HistoryRecord.class, history);
        EvidenceWriter.writeRecords(directory.resolve("lock-1.leases"), LeaseRecord.class, journal);
        faults.writeTo(directory);
        long startPosition = loadedChunks.isEmpty() ? 0 : 1;
        if (!loadedChunks.isEmpty()) {
            Path initialDirectory = directory.resolve(EvidenceFiles.INITIAL_STATE);
            var replica = new Replica("chunkstore-1", 0, 0);
            EvidenceWriter.writeRecords(
                    replica.resolveFile(initialDirectory), StorageRecord.class, List.copyOf(loadedChunks));
            new StorageManifest(
                            new byte[0],
                            startPosition,
                            startPosition,
                            1,
                            List.of(new Partition(0, 0, List.of(replica))))
                    .writeTo(initialDirectory);
        }
        Path stateDirectory = directory.resolve(EvidenceFiles.FINAL_STATE);
        new StorageManifest(
                        new byte[0],
                        startPosition,
                        position,
                        expectedReplicaCount,
                        List.of(writePartition(stateDirectory, 0), writePartition(stateDirectory, 1)))
                .writeTo(stateDirectory);
    }

    private Partition writePartition(Path stateDirectory, int partition) {
        List<Delta> trail = deltas.stream()
                .filter(delta -> WORLD.getPartition(delta.resourceId()) == partition)
                .toList();
        var records = new ArrayList<StorageRecord>(List.of(new StorageRecord.TrailDigest(0, trail.size())));
        trail.stream()
                .collect(Collectors.groupingBy(Delta::resourceId))
                .values()
                .forEach(resourceTrail -> records.add(exportResource(resourceTrail)));
        if (partition == 0) {
            records.addAll(loadedChunks);
        }
        var replicas = List.of(
                new Replica("chunkstore-1", partition, trimmedPosition),
                new Replica("chunkstore-2", partition, trimmedPosition));
        EvidenceWriter.writeRecords(
                replicas.getFirst().resolveFile(stateDirectory),
                StorageRecord.class,
                Stream.concat(trail.stream().flatMap(this::prependBatchTime), records.stream())
                        .toList());
        replicaCorruption.accept(records);
        EvidenceWriter.writeRecords(replicas.getLast().resolveFile(stateDirectory), StorageRecord.class, records);
        return new Partition(partition, trail.size(), replicas);
    }

    private Stream<StorageRecord> prependBatchTime(Delta delta) {
        long deltaPosition = delta.commit().position();
        return Stream.of(
                new StorageRecord.BatchTime(deltaPosition, closeMillisByPosition.getOrDefault(deltaPosition, 0L)),
                delta);
    }

    private static ResourceState exportResource(List<Delta> trail) {
        var contents = new LinkedHashMap<Object, Write>();
        if (!ResourceIds.isChunk(trail.getFirst().resourceId())) {
            contents.put(Location.INVENTORY_INDEX, new Write.ContainerWrite(Location.INVENTORY_INDEX, true));
        }
        var blockDigests = new HashMap<Integer, Integer>();
        long blockVersion = 0;
        long lastSequenceNumber = 0;
        for (Delta delta : trail) {
            for (Write write : delta.writes()) {
                switch (write) {
                    case Write.BlockWrite(int index, int blockType) -> {
                        blockDigests.put(index, Digests.digestBlock(index, blockType));
                        blockVersion = delta.version();
                    }
                    case Write.OutcomeWrite outcome -> lastSequenceNumber = outcome.sequenceNumber();
                    case Write.SlotWrite slot -> contents.put(List.of(slot.index(), slot.slotIndex()), slot);
                    case Write.DataWrite entry -> contents.put(entry.key(), entry);
                    case Write.MachineWrite machine -> contents.put("machine" + machine.index(), machine);
                    case Write.EntityWrite entity -> contents.put("entity" + entity.index(), entity);
                    case Write.ContainerWrite container
                    when container.index() >= Write.EntityWrite.FIRST_INDEX ->
                        contents.put(container.index(), container);
                    default -> contents.put(write, write);
                }
            }
        }
        contents.values().removeIf(write -> write instanceof Write.DataWrite entry && entry.value().length == 0);
        contents.values()
                .removeIf(write -> write instanceof Write.SlotWrite slot
                        && slot.count() == 0
                        && slot.index() >= Write.EntityWrite.FIRST_INDEX);
        int blockDigest =
                blockDigests.values().stream().mapToInt(Integer::intValue).sum();
        return new ResourceState(
                trail.getLast().resourceId(),
                trail.getLast().version(),
                blockVersion,
                blockDigest,
                lastSequenceNumber,
                new byte[0],
                List.copyOf(contents.values()));
    }
}
