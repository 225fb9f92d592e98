package dev.wildhearth.simulator.cluster;

import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.gateway.region.RedirectMode;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.lock.planner.PlacementSettings;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** The size and settings of a simulated cluster. */
public record SimulationSettings(
        int replicaCount,
        int storeCount,
        int workerCount,
        WorldSettings world,
        ConsensusSettings consensus,
        LockSettings lock,
        CommitLogSettings commitLog,
        ChunkStoreSettings chunkStore,
        WorkerSettings worker,
        GatewaySettings gateway) {
    /** An even number of areas, so that four of them meet at the center of the world. */
    public static final int WORLD_SIDE_CHUNKS = 8 * AreaId.SIDE_CHUNKS;

    private static final int GATEWAY_COUNT = 2;

    /** No run fills a lease journal or an audit trail of this size, so the evidence is complete. */
    private static final long EVIDENCE_BYTES = 1L << 30;

    /** Production's defaults, except for sizes that would depend on the host. */
    public static final SimulationSettings DEFAULTS = create(new Selector() {
        @Override
        public <T> T selectValue(List<T> values) {
            return values.getFirst();
        }
    });

    /** Selects each setting from its candidates, of which the first is the default. */
    private interface Selector {
        <T> T selectValue(List<T> values);
    }

    /** Draws each setting independently. Small limits make eviction, snapshots and truncation frequent. */
    public static SimulationSettings drawSettings(Choices choices) {
        return create(choices::drawElement);
    }

    public SimulationSettings withWorker(WorkerSettings newWorker) {
        return new SimulationSettings(
                replicaCount,
                storeCount,
                workerCount,
                world,
                consensus,
                lock,
                commitLog,
                chunkStore,
                newWorker,
                gateway);
    }

    public SimulationSettings withWorkerCount(int newWorkerCount) {
        return new SimulationSettings(
                replicaCount,
                storeCount,
                newWorkerCount,
                world,
                consensus,
                lock,
                commitLog,
                chunkStore,
                worker,
                gateway);
    }

    public SimulationSettings withPlacement(PlacementSettings placement) {
        var newLock = new LockSettings(
                lock.sessionTerm(),
                lock.revocationTimeout(),
                lock.journalBytes(),
                placement,
                lock.initialWorldTimeMillis());
        return new SimulationSettings(
                replicaCount,
                storeCount,
                workerCount,
                world,
                consensus,
                newLock,
                commitLog,
                chunkStore,
                worker,
                gateway);
    }

    public SimulationSettings withCommitLog(CommitLogSettings newCommitLog) {
        return new SimulationSettings(
                replicaCount,
                storeCount,
                workerCount,
                world,
                consensus,
                lock,
                newCommitLog,
                chunkStore,
                worker,
                gateway);
    }

    public SimulationSettings withChunkStore(ChunkStoreSettings newChunkStore) {
        return new SimulationSettings(
                replicaCount,
                storeCount,
                workerCount,
                world,
                consensus,
                lock,
                commitLog,
                newChunkStore,
                worker,
                gateway);
    }

    public SimulationSettings withRouting(RoutingMode routing) {
        return new SimulationSettings(
                replicaCount,
                storeCount,
                workerCount,
                world,
                consensus,
                lock,
                commitLog,
                chunkStore,
                worker,
                createGatewaySettings(routing));
    }

    public int getNodeCount(Role role) {
        return switch (role) {
            case LOCK, COMMITLOG -> replicaCount;
            case CHUNKSTORE -> storeCount;
            case WORKER -> workerCount;
            case GATEWAY -> GATEWAY_COUNT;
            case ADMIN -> 0;
        };
    }

    private static SimulationSettings create(Selector selector) {
        return new SimulationSettings(
                selector.selectValue(List.of(3, 3, 5)),
                selector.selectValue(List.of(4, 3, 5)),
                selector.selectValue(List.of(3, 2, 4)),
                new WorldSettings(1, 1, WORLD_SIDE_CHUNKS, selector.selectValue(List.of(4, 1, 6)), 0, 1),
                selector.selectValue(List.of(
                        ConsensusSettings.DEFAULTS,
                        new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(1), 8192, 100, 2048),
                        new ConsensusSettings(Duration.ofMillis(300), Duration.ofMillis(5), 32_768, 30, 16_384))),
                new LockSettings(
                        selector.selectValue(List.of(LockSettings.DEFAULTS.sessionTerm(), Duration.ofMillis(500))),
                        selector.selectValue(List.of(LockSettings.DEFAULTS.revocationTimeout(), Duration.ofSeconds(3))),
                        EVIDENCE_BYTES,
                        selector.selectValue(List.of(
                                PlacementSettings.DEFAULTS,
                                new PlacementSettings(8, 1000, 1000, Duration.ofSeconds(2)),
                                new PlacementSettings(8, 10, 5, Duration.ofSeconds(2)))),
                        0),
                new CommitLogSettings(
                        selector.selectValue(List.of(64 << 20, 64 << 10)),
                        selector.selectValue(
                                List.of(CommitLogSettings.DEFAULTS.storeReplacementTimeout(), Duration.ofSeconds(3))),
                        selector.selectValue(List.of(CommitLogSettings.DEFAULTS.maxConcurrentMoves(), 2))),
                new ChunkStoreSettings(
                        selector.selectValue(List.of(64 << 20, 64 << 20, 128 << 10)),
                        1 << 20,
                        selector.selectValue(
                                List.of(Duration.ofSeconds(3), Duration.ofMillis(500), Duration.ofMillis(100))),
                        selector.selectValue(List.of(512, 24)),
                        EVIDENCE_BYTES,
                        Duration.ofDays(30),
                        64 << 20,
                        1),
                createWorkerSettings(selector),
                createGatewaySettings(selector.selectValue(List.of(RoutingMode.values()))));
    }

    private static WorkerSettings createWorkerSettings(Selector selector) {
        WorkerSettings defaults = WorkerSettings.DEFAULTS;
        WorkerLimits limits = WorkerLimits.createDefaults(256 << 20);
        return new WorkerSettings(
                // The draw keeps the remaining settings and the faults of each seed stable.
                selector.selectValue(Collections.nCopies(3, defaults.partitionCheck())),
                selector.selectValue(
                        List.of(defaults.execution(), defaults.execution(), WorkerSettings.Execution.ON_TICK)),
                selector.selectValue(List.of(defaults.batchInterval(), Duration.ZERO, Duration.ofMillis(20))),
                selector.selectValue(List.of(defaults.editDeadline(), Duration.ofMillis(2500), Duration.ofMillis(300))),
                selector.selectValue(List.of(defaults.idleLeaseTimeout(), Duration.ofSeconds(1))),
                selector.selectValue(List.of(defaults.maxQueuedRequests(), defaults.maxQueuedRequests(), 6)),
                selector.selectValue(List.of(64 << 20, 64 << 20, 48 << 10, 1)),
                new WorkerLimits(
                        limits.editBytes(),
                        limits.machineCount(),
                        limits.playerCostPerSecond(),
                        selector.selectValue(List.of(limits.quotas(), new Quotas(155, 160, 1, 1, 2, 1)))));
    }

    private static GatewaySettings createGatewaySettings(RoutingMode routing) {
        GatewaySettings defaults = GatewaySettings.DEFAULTS;
        return new GatewaySettings(
                defaults.ioThreadCount(),
                defaults.readInterval(),
                routing,
                defaults.maxConnections(),
                defaults.maxAdmissionDelay(),
                defaults.batchInterval(),
                defaults.loginTimeout(),
                defaults.idleTimeout(),
                defaults.maxEditsPerSecond(),
                defaults.maxRequestsPerSecond(),
                defaults.maxSpeedBlocksPerSecond(),
                defaults.shedLoad(),
                RedirectMode.DIRECT,
                defaults.proxyAddresses(),
                defaults.views(),
                defaults.presence());
    }
}
