package dev.wildhearth.evidence;

import com.google.protobuf.ByteString;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceWriter;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.checker.format.LeaseRecord;
import dev.wildhearth.checker.format.LeaseRecord.EventKind;
import dev.wildhearth.checker.format.StorageManifest;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.ResourceChange;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.game.WildhearthPlugin;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the production engine and game without a cluster, and writes the evidence of one partition with one replica. */
final class EngineRun implements Environment {
    static final WorldSettings WORLD = new WorldSettings(7, 1, 4, 1, 0, 0);

    private static final List<String> PERMISSIONS = List.of(Actor.ADMIN_PERMISSION, Actor.REMOTE_PERMISSION);

    private final Path directory;
    private final Engine engine = new Engine(new RuleRegistry(List.of(new WildhearthPlugin())), WORLD, Quotas.DEFAULTS);
    private final SortedMap<ResourceId, Resource> resources = new TreeMap<>();
    private final Map<Long, PlayerRecorder> recorders = new TreeMap<>();
    private final List<StorageRecord> trail = new ArrayList<>();
    private HistoryRecorder history;
    private long startPosition;
    private long position;
    private long lastUniqueId;

    EngineRun(Path directory) {
        this.directory = directory;
        history = new HistoryRecorder(directory, 0, 1, 4, () -> 0);
    }

    @Override
    public Resource findResource(ResourceId resourceId) {
        return resources.computeIfAbsent(resourceId, _ -> {
            Resource resource = Resource.createInitial(resourceId);
            if (resource instanceof Chunk chunk) {
                chunk.setTerrain(new TerrainGenerator(WORLD).generateTerrain(resourceId));
            }
            return resource;
        });
    }

    @Override
    public long allocateUniqueItemId() {
        return ++lastUniqueId;
    }

    @Override
    public long getWallClockMillis() {
        return position;
    }

    PlayerRecorder getRecorder(long playerId) {
        return recorders.computeIfAbsent(playerId, _ -> history.createListener(playerId, PERMISSIONS));
    }

    EditResult runAction(long playerId, Action action) {
        var player = (PlayerRecord) findResource(ResourceId.ofPlayer(playerId));
        long sequenceNumber = player.getLastSequenceNumber() + 1;
        getRecorder(playerId)
                .onEditSent(Edit.newBuilder()
                        .setSequenceNumber(sequenceNumber)
                        .setActionId(action.actionId())
                        .setPayload(action.payload())
                        .build());
        var actor = new Actor(playerId, new BlockPosition(0, 0, 0), PERMISSIONS);
        ExecutionResult execution = engine.executeEdit(
                engine.prepareAction(
                        actor,
                        sequenceNumber,
                        action.actionId(),
                        action.payload().toByteArray(),
                        false),
                this);
        List<ResourceChange> changes =
                execution instanceof ExecutionResult.Applied applied ? applied.changes() : new ArrayList<>();
        Outcome outcome = execution instanceof ExecutionResult.Rejected(String reason, boolean _)
                ? new Outcome(Outcome.Status.REJECTED, reason)
                : Outcome.SAVED;
        ResourceChange.applyMutation(changes, player, new Mutation.RecordOutcome(sequenceNumber, outcome));
        commitChanges(new ResourceDelta.Cause(playerId, sequenceNumber, action.actionId(), changes.size()), changes);
        var result =
                new EditResult(EditResult.Status.valueOf(outcome.status().name()), sequenceNumber, outcome.reason(), 0);
        getRecorder(playerId).onEditResolved(result);
        return result;
    }

    void stepMachines() {
        for (Resource resource : List.copyOf(resources.values())) {
            if (resource instanceof Chunk chunk) {
                chunk.getMachines().forEach((index, machine) -> {
                    var step = engine.prepareMachineStep(
                            BlockPosition.ofBlockIndex(chunk.getId(), index), machine, position, false);
                    if (engine.executeEdit(step, this) instanceof ExecutionResult.Applied applied) {
                        List<ResourceChange> changes = applied.changes();
                        commitChanges(new ResourceDelta.Cause(0, 1, machine.ruleId(), changes.size()), changes);
                    }
                });
            }
        }
    }

    ChunkSnapshot takeSnapshot(int chunkX, int chunkZ) {
        var chunk = (Chunk) findResource(ResourceId.ofChunk(chunkX, chunkZ));
        return ChunkSnapshot.newBuilder()
                .setChunkX(chunkX)
                .setChunkZ(chunkZ)
                .setVersion(chunk.getBlockVersion())
                .setTerrain(ByteString.copyFrom(chunk.getTerrain().getEncoding()))
                .addAllBlockChanges(
                        IntStream.of(chunk.getBlockChanges()).boxed().toList())
                .build();
    }

    /** Discards the evidence so far, and exports the world as the initial state of a new run. */
    void startNewRun() {
        history.close();
        history = new HistoryRecorder(directory, 0, 1, 4, () -> 0);
        recorders.clear();
        trail.clear();
        startPosition = position;
        writeState(EvidenceFiles.INITIAL_STATE, StorageConverter::convertInitialImage);
    }

    CheckResult verifyRun() {
        history.close();
        new FaultTimeline().writeTo(directory);
        writeState(EvidenceFiles.FINAL_STATE, new StorageConverter(WORLD)::convertFinalImage);
        var events = new ArrayList<LeaseRecord>(
                List.of(new LeaseRecord.LeaseEvent(0, EventKind.SESSION_START, 1, 0, 0, 0, 0)));
        resources.keySet().stream()
                .sorted(Comparator.comparing(EngineRun::getToken))
                .forEach(resourceId -> events.add(new LeaseRecord.LeaseEvent(
                        events.size(),
                        EventKind.GRANT,
                        1,
                        resourceId.value(),
                        getToken(resourceId).value(),
                        0,
                        0)));
        events.addFirst(new LeaseRecord.JournalHeader("lock-1", List.of("lock-1")));
        EvidenceWriter.writeRecords(directory.resolve("lock-1.leases"), LeaseRecord.class, events);
        return Verifier.verify(List.of(directory));
    }

    private void commitChanges(ResourceDelta.Cause cause, List<ResourceChange> changes) {
        position++;
        for (ResourceChange change : changes) {
            Resource resource = change.resource();
            resource.advanceVersion(change.mutations());
            trail.add(StorageConverter.convertDelta(
                    position,
                    new ResourceDelta(
                            resource.getId(),
                            resource.getVersion(),
                            getToken(resource.getId()),
                            cause,
                            change.mutations())));
        }
    }

    private void writeState(String name, Function<ResourceImage, StorageRecord> converter) {
        var replica = new StorageManifest.Replica("chunkstore-1", 0, 0);
        Stream<StorageRecord> export =
                resources.values().stream().map(ResourceImage::of).map(converter);
        EvidenceWriter.writeRecords(
                replica.resolveFile(directory.resolve(name)),
                StorageRecord.class,
                Stream.concat(trail.stream(), export).toList());
        new StorageManifest(
                        Verifier.WORLD_CODEC.encode(WORLD),
                        startPosition,
                        position,
                        1,
                        List.of(new StorageManifest.Partition(0, trail.size(), List.of(replica))))
                .writeTo(directory.resolve(name));
    }

    private static FencingToken getToken(ResourceId resourceId) {
        return new FencingToken(resourceId.value() + 1);
    }
}
