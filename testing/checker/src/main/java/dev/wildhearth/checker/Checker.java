package dev.wildhearth.checker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.checker.EditChecker.EditKey;
import dev.wildhearth.checker.format.EvidenceException;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.checker.format.EvidenceReader;
import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.checker.format.HistoryRecord.Observation;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.checker.format.StorageManifest;
import dev.wildhearth.checker.format.StorageManifest.Partition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the evidence of one run. Three parallel passes are connected by temporary files, so that memory holds only one
 * partition or one bucket of edits per thread:
 *
 * <ol>
 *   <li>Histories are split into requests, by edit, and observations, by partition.
 *   <li>Each partition is replayed and compared with its replicas and observations, which yields effects, by edit.
 *   <li>Each edit's effects are compared with its request and reply.
 * </ol>
 */
public final class Checker {
    private static final int DELTAS_PER_BUCKET = 100_000;
    private static final long HEAP_BYTES_PER_THREAD = 192L << 20;

    private final List<Path> directories;
    private final Findings findings = new Findings();

    private Checker(List<Path> directories) {
        this.directories = directories;
    }

    /** Checks the union of the evidence in {@code directories}. */
    public static CheckResult checkRun(List<Path> directories, Function<StorageManifest, GeneratedWorld> worldFactory) {
        var checker = new Checker(directories);
        checker.runTask(() -> checker.checkEvidence(worldFactory));
        return checker.findings.toCheckResult();
    }

    private void checkEvidence(Function<StorageManifest, GeneratedWorld> worldFactory) {
        Path finalState = EvidenceFiles.findOnlyFile(directories, EvidenceFiles.FINAL_STATE);
        StorageManifest manifest = StorageManifest.readFrom(finalState);
        var leases = new LeaseChecker(new Connectivity(readFaults()), findings);
        leases.checkJournals(EvidenceFiles.findFiles(directories, EvidenceFiles.LEASE_JOURNAL_SUFFIX));
        var context = new CheckContext(
                worldFactory.apply(manifest),
                leases,
                new BatchChecker(leases),
                new MachineModel(),
                new PluginModel(),
                new UndoModel(findings),
                new EntityCensus(findings),
                new ItemCensus(),
                new QuotaCensus(findings),
                findings);
        int bucketCount = 1
                + (int) (manifest.partitions().stream()
                                .mapToLong(Partition::deltaCount)
                                .sum()
                        / DELTAS_PER_BUCKET);
        Map<Integer, Path> initialFiles = findInitialFiles(manifest);

        try (var requests = new SpillFile<>(SentEdit.class);
                var observations = new SpillFile<>(Observation.class);
                var effects = new SpillFile<>(Effect.class)) {
            var loader = new HistoryLoader(findings, context.plugins());
            var hasLandClaims = new AtomicBoolean();
            runInParallel(EvidenceFiles.findFiles(directories, EvidenceFiles.HISTORY_SUFFIX), file -> {
                try (var requestAppender = requests.createAppender();
                        var observationAppender = observations.createAppender()) {
                    loader.loadHistory(
                            file,
                            edit -> {
                                if (ActionModel.isLandClaim(edit)) {
                                    hasLandClaims.set(true);
                                }
                                requestAppender.appendRecord(EditKey.of(edit).selectBucket(bucketCount), edit);
                            },
                            observation -> observationAppender.appendRecord(
                                    context.world().getPartition(observation.resourceId()), observation));
                }
            });
            boolean hasAllRequests = loader.checkShards();

            runInParallel(listLargestFirst(manifest.partitions()), partition -> {
                try (var appender = effects.createAppender()) {
                    var checker = new PartitionChecker(
                            context,
                            effect -> appender.appendRecord(
                                    EditKey.of(effect.commit()).selectBucket(bucketCount), effect));
                    Optional.ofNullable(initialFiles.get(partition.partition())).ifPresent(checker::loadInitialState);
                    if (checkCoverage(manifest, partition)) {
                        checker.checkReplicas(finalState, partition.replicas());
                        observations.readBucket(partition.partition(), checker::checkObservation);
                        checker.publishTotals();
                    }
                }
            });

            runInParallel(IntStream.range(0, bucketCount).boxed().toList(), bucketIndex -> {
                var checker = new EditChecker(context, hasAllRequests, hasLandClaims.get());
                requests.readBucket(bucketIndex, checker::addRequest);
                effects.readBucket(bucketIndex, checker::addEffect);
                checker.checkEdits();
            });
            context.batches().checkBatches(findings);
            context.entities().checkEntities();
            if (hasAllRequests) {
                context.census().checkTotals(findings);
                context.quotas().checkTotals();
            }
        }
    }

    private List<FaultTimeline.Fault> readFaults() {
        List<Path> files = EvidenceFiles.findFiles(directories, EvidenceFiles.FAULT_TIMELINE);
        if (files.isEmpty()) {
            findings.addViolation(Invariant.COMPLETE_EVIDENCE, "no fault timeline: directories=" + directories);
        }
        var faults = new ArrayList<FaultTimeline.Fault>();
        files.forEach(file -> EvidenceReader.readRecords(file, FaultTimeline.Fault.class, faults::add));
        return faults;
    }

    /** Returns the initial export of each partition, or none if the trail starts with the world. */
    private Map<Integer, Path> findInitialFiles(StorageManifest manifest) {
        if (manifest.startPosition() == 0) {
            return Map.of();
        }
        Path initialState = EvidenceFiles.findOnlyFile(directories, EvidenceFiles.INITIAL_STATE);
        StorageManifest initial = StorageManifest.readFrom(initialState);
        if (initial.endPosition() != manifest.startPosition()
                || !Arrays.equals(initial.worldSettings(), manifest.worldSettings())) {
            findings.addViolation(
                    Invariant.COMPLETE_EVIDENCE,
                    "initial export is from another run: exportPosition=%d startPosition=%d"
                            .formatted(initial.endPosition(), manifest.startPosition()));
        }
        return initial.partitions().stream()
                .collect(Collectors.toMap(
                        Partition::partition,
                        partition -> partition.replicas().getFirst().resolveFile(initialState)));
    }

    /** Reports missing replicas or trail positions, and returns whether there is a trail to replay. */
    private boolean checkCoverage(StorageManifest manifest, Partition partition) {
        boolean hasTrail = !partition.replicas().isEmpty()
                && partition.replicas().getFirst().trimmedPosition() == 0;
        if (!hasTrail || partition.replicas().size() < manifest.replicaCount()) {
            findings.addViolation(
                    Invariant.COMPLETE_EVIDENCE,
                    "partition lacks a replica or a complete audit trail: expectedReplicaCount="
                            + manifest.replicaCount() + " partition=" + partition);
        }
        return hasTrail;
    }

    private static List<Partition> listLargestFirst(List<Partition> partitions) {
        return partitions.stream()
                .sorted(Comparator.comparingLong(Partition::deltaCount).reversed())
                .toList();
    }

    private <T> void runInParallel(List<T> inputs, Consumer<T> task) {
        Runtime runtime = Runtime.getRuntime();
        int threadCount = Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors());
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletableFuture.allOf(inputs.stream()
                            .map(input -> CompletableFuture.runAsync(() -> runTask(() -> task.accept(input)), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (EvidenceException e) {
            findings.addViolation(Invariant.COMPLETE_EVIDENCE, requireNonNull(e.getMessage()));
        }
    }
}
