package dev.wildhearth.checker;

import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.HistoryRecord.Observation;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.StorageManifest.Replica;
import dev.wildhearth.checker.format.StorageRecord;
import dev.wildhearth.checker.format.StorageRecord.Delta;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.StorageRecord.TrailDigest;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Replays one partition's audit trail, and compares the result with every replica and every observation. */
final class PartitionChecker {
    private final CheckContext context;
    private final Findings findings;
    private final Consumer<Effect> effectConsumer;
    private final ViewChecker viewChecker;

    /** Includes bulk-loaded chunks, which have contents at version 0. */
    private final LongOpenHashSet initialIds = new LongOpenHashSet();

    private final ItemCensus census = new ItemCensus();
    private final Long2ObjectMap<ResourceModel> resources = new Long2ObjectOpenHashMap<>();

    /** Present until the first delta of its batch. */
    private StorageRecord.@Nullable BatchTime batchTime;

    private long position;
    private long deltaCount;
    private long observationCount;

    PartitionChecker(CheckContext context, Consumer<Effect> effectConsumer) {
        this.context = context;
        this.effectConsumer = effectConsumer;
        findings = context.findings();
        viewChecker = new ViewChecker(findings);
    }

    void loadInitialState(Path file) {
        EvidenceReader.readRecords(file, StorageRecord.class, record -> {
            if (record instanceof ResourceState state) {
                initialIds.add(state.resourceId());
                resources.put(state.resourceId(), new ResourceModel(state, context.world(), change -> {
                    context.machines().registerChange(change);
                    context.entities().registerInitialChange(change);
                    if (change instanceof Effect.ItemChange items) {
                        census.addExpected(items.item().type(), items.count());
                    }
                }));
            }
        });
    }

    /** Replays the trail of the first replica, and compares the trails and exports of all with it. */
    void checkReplicas(Path stateDirectory, List<Replica> replicas) {
        Long2LongOpenHashMap referenceDigests = readReplica(stateDirectory, replicas.getFirst(), true);
        for (Replica replica : replicas.subList(1, replicas.size())) {
            Long2LongOpenHashMap digests = readReplica(stateDirectory, replica, false);
            LongStream.concat(
                            referenceDigests.keySet().longStream(),
                            digests.keySet().longStream())
                    .filter(start -> (start > replica.trimmedPosition() || replica.trimmedPosition() == 0)
                            && digests.get(start) != referenceDigests.get(start))
                    .min()
                    .ifPresent(start -> findings.addViolation(
                            Invariant.SINGLE_HISTORY,
                            "audit trails differ: startPosition=%d replica=%s referenceReplica=%s"
                                    .formatted(start, replica, replicas.getFirst())));
        }
    }

    /** Call it after {@link #checkReplicas}. */
    void checkObservation(Observation observation) {
        observationCount++;
        viewChecker.checkObservation(observation, getResource(observation.resourceId()));
    }

    void publishTotals() {
        context.census().mergeSubtotal(census);
        findings.addStatistic("delta_count", deltaCount);
        findings.addStatistic("observation_count", observationCount);
        findings.addStatistic("resource_count", resources.size());
    }

    /** Returns the digests of the replica's trail by start position. */
    private Long2LongOpenHashMap readReplica(Path stateDirectory, Replica replica, boolean isReference) {
        var digests = new Long2LongOpenHashMap();
        var exportedIds = new LongOpenHashSet();
        EvidenceReader.readRecords(replica.resolveFile(stateDirectory), StorageRecord.class, record -> {
            switch (record) {
                case Delta delta -> replayDelta(delta);
                case StorageRecord.BatchTime time -> batchTime = time;
                case TrailDigest(long startPosition, long digest) -> digests.addTo(startPosition, digest);
                case ResourceState state -> {
                    exportedIds.add(state.resourceId());
                    getResource(state.resourceId())
                            .findDifference(state)
                            .ifPresent(difference -> addExportViolation(replica, state.resourceId(), difference));
                    if (isReference) {
                        census.addStored(state);
                        context.quotas().addStored(state);
                    }
                }
            }
        });
        resources.forEach((resourceId, resource) -> {
            if ((resource.getVersion() > 0 || initialIds.contains((long) resourceId))
                    && !exportedIds.contains(resourceId)) {
                addExportViolation(
                        replica,
                        resourceId,
                        resource.getVersion() > 0
                                ? "field=version expected=" + resource.getVersion() + " actual=0"
                                : "field=presence expected=stored actual=absent");
            }
        });
        return digests;
    }

    private void replayDelta(Delta delta) {
        if (delta.commit().position() < position) {
            findings.addViolation(
                    Invariant.SINGLE_HISTORY,
                    "position decreases: previousPosition=" + position + ResourceModel.formatDelta(delta));
        }
        if (!context.leases().mayHaveBeenGranted(delta.resourceId(), delta.token())) {
            findings.addViolation(
                    Invariant.FENCING, "token was not granted for the resource:" + ResourceModel.formatDelta(delta));
        }
        position = delta.commit().position();
        if (batchTime != null && batchTime.position() == position) {
            context.batches().registerBatch(delta, batchTime.closeMillis());
            batchTime = null;
        }
        deltaCount++;
        Effect effect = getResource(delta.resourceId()).applyDelta(delta, findings);
        effect.changes().forEach(context.machines()::registerChange);
        context.undos().registerEffect(effect);
        context.entities().registerEffect(effect);
        effectConsumer.accept(effect);
    }

    private ResourceModel getResource(long resourceId) {
        return resources.computeIfAbsent(
                resourceId,
                (long _) -> new ResourceModel(
                        new ResourceState(resourceId, 0, 0, 0, 0, new byte[0], List.of()), context.world(), _ -> {}));
    }

    private void addExportViolation(Replica replica, long resourceId, String difference) {
        findings.addViolation(
                Invariant.SINGLE_HISTORY,
                "export differs from the audit trail: store=%s resource=%s %s"
                        .formatted(replica.store(), ResourceIds.formatId(resourceId), difference));
    }
}
