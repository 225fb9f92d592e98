package dev.wildhearth.worker.query;

import dev.wildhearth.cluster.edit.QueryProtocol;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PlayerPositions;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One query. It alternates runs of the rule with reads, until a run has all that it uses at one log position. */
final class QueryTask implements Environment {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final long MAX_READ_BYTES = 16 << 20;

    // Each of these costs as much as a plain query.
    private static final int READS_PER_COST_UNIT = 4;
    private static final int READ_BYTES_PER_COST_UNIT = 32 << 10;
    private static final int REPLY_BYTES_PER_COST_UNIT = 4 << 10;

    private final QueryService service;
    private final WorkerContext worker;
    private final QueryProtocol.Request request;
    private final Consumer<QueryProtocol.Response> callback;
    private final QuerySnapshot snapshot;
    private final EventLoop.Timer timer;

    /** Every edit's resources include this record, but a query reads it only if the rule asks for it. */
    private final ResourceId playerRecordId;

    private @Nullable PreparedEdit edit;
    private boolean usesPlayerRecord;
    private int pendingReadCount;
    private int readCount;
    private long readBytes;
    private long ruleNanos;
    private boolean isFinished;

    QueryTask(QueryService service, QueryProtocol.Request request, Consumer<QueryProtocol.Response> callback) {
        this.service = service;
        this.request = request;
        this.callback = callback;
        worker = service.worker;
        snapshot = new QuerySnapshot(request.minPosition());
        playerRecordId = ResourceId.ofPlayer(request.actor().playerId());
        timer = worker.loop().schedule(TIMEOUT, () -> failQuery("resources were unavailable or kept changing"));
    }

    void scheduleRun() {
        service.runQueue.addTask(request.actor().playerId(), this);
    }

    void runRule() {
        runUnlessFinished(this::executeRule);
    }

    /** A query uses only its own copies, so its failure does not affect the session. */
    private void runUnlessFinished(Runnable step) {
        if (isFinished) {
            return;
        }
        try {
            step.run();
        } catch (Throwable e) {
            worker.failures().reportFailure(e);
            if (!isFinished) {
                answerQuery(QueryProtocol.Status.REJECTED, EditFailures.REFUSAL.reason(), PlayerRecord.NO_REPLY);
            }
        }
    }

    private void executeRule() {
        long startNanos = worker.loop().getMonotonicNanos();
        if (edit == null) {
            edit = worker.engine()
                    .prepareQuery(request.actor(), request.queryId(), request.payload(), request.wasUnanswered());
        }
        ExecutionResult result = worker.engine().executeEdit(edit, this);
        ruleNanos += worker.loop().getMonotonicNanos() - startNanos;
        switch (result) {
            case ExecutionResult.Applied applied ->
                answerQuery(QueryProtocol.Status.ANSWERED, "", applied.output().reply());
            case ExecutionResult.Rejected rejected ->
                answerQuery(QueryProtocol.Status.REJECTED, rejected.reason(), PlayerRecord.NO_REPLY);
            case ExecutionResult.Deferred() ->
                failQuery("rule is loading its classes, has exceeded its short time limit, or has exhausted the heap");
            case ExecutionResult.Incomplete()
            when edit.getResources().takePositionWait() ->
                worker.loop().schedule(Machine.Schedule.TICK_DURATION, () -> runUnlessFinished(this::scheduleRun));
            case ExecutionResult.Incomplete() -> readMissingResources(edit.getResources());
        }
    }

    @Override
    public @Nullable Resource findResource(ResourceId resourceId) {
        usesPlayerRecord |= resourceId.equals(playerRecordId);
        return snapshot.findResource(resourceId);
    }

    @Override
    public long allocateUniqueItemId() {
        throw new IllegalStateException("a query creates no item: queryId=" + request.queryId());
    }

    @Override
    public long getCurrentTick() {
        return worker.getWorldClock().getTick();
    }

    @Override
    public int getClusterVersion() {
        return worker.ruleInputs().clusterVersion().getAsInt();
    }

    @Override
    public PlayerPositions getPlayerPositions() {
        return worker.ruleInputs().positions();
    }

    @Override
    public long getWallClockMillis() {
        return worker.loop().getWallClockMillis();
    }

    private void readMissingResources(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            var read = new ReadProtocol.ReadResource(
                    resources.getResourceId(index), resources.needsBlocks(index), resources.needsCustomData());
            if (isMissing(read)) {
                if (!service.tryRead(
                        read, snapshot.getPosition(), image -> runUnlessFinished(() -> handleRead(read, image)))) {
                    failQuery("too many reads wait for a partition");
                    return;
                }
                pendingReadCount++;
                readCount++;
            }
        }
    }

    private boolean isMissing(ReadProtocol.ReadResource read) {
        Resource resource = snapshot.findResource(read.resourceId());
        if (resource == null) {
            return usesPlayerRecord || !read.resourceId().equals(playerRecordId);
        }
        return (read.includesTerrain() && !((Chunk) resource).hasTerrain())
                || (read.needsCustomData() && !resource.hasCustomData());
    }

    private void handleRead(ReadProtocol.ReadResource read, ReadProtocol.Image image) {
        Optional<String> terrainFailure = image.findTerrainFailure(read);
        if (terrainFailure.isPresent()) {
            answerQuery(QueryProtocol.Status.REJECTED, terrainFailure.get(), PlayerRecord.NO_REPLY);
            return;
        }
        Resource resource = image.toResource();
        long previousBytes = snapshot.getHeapBytes();
        snapshot.addCopy(resource, image.position());
        service.addLoadedBytes(snapshot.getHeapBytes() - previousBytes);
        readBytes += resource.estimateHeapBytes();
        if (snapshot.getHeapBytes() > MAX_READ_BYTES) {
            answerQuery(
                    QueryProtocol.Status.REJECTED,
                    "query loads too much: maxBytes=" + MAX_READ_BYTES,
                    PlayerRecord.NO_REPLY);
        } else if (service.isMemoryExhausted()) {
            failQuery("worker is overloaded");
        } else if (--pendingReadCount == 0) {
            scheduleRun();
        }
    }

    private void answerQuery(QueryProtocol.Status status, String reason, byte[] payload) {
        finishQuery(new QueryProtocol.Response(
                request.requestId(),
                status,
                reason,
                payload,
                snapshot.getPosition(),
                chargeCost() + payload.length / REPLY_BYTES_PER_COST_UNIT));
    }

    private void failQuery(String reason) {
        finishQuery(QueryProtocol.Response.createUnavailable(request.requestId(), reason, chargeCost()));
    }

    private void finishQuery(QueryProtocol.Response response) {
        isFinished = true;
        timer.cancel();
        service.addLoadedBytes(-snapshot.getHeapBytes());
        snapshot.removeCopies();
        callback.accept(response);
    }

    private int chargeCost() {
        return (int) (readCount / READS_PER_COST_UNIT
                + readBytes / READ_BYTES_PER_COST_UNIT
                + service.timeCharges.chargeRun(
                        request.actor().playerId(), ruleNanos, worker.loop().getMonotonicNanos()));
    }
}
