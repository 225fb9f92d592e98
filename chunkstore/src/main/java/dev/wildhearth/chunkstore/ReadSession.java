package dev.wildhearth.chunkstore;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers one worker's calls. */
final class ReadSession implements ConnectionHandler<ReadProtocol.Request> {
    private static final int MAX_LOADING_CALLS = 32;
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** Only a store that has lagged for long collects this many. It closes the connection, and the worker resends. */
    private static final int MAX_PENDING_CALLS = 1 << 16;

    private static final class PendingCall {
        final ReadProtocol.Call call;
        final Partition partition;
        Partition.@Nullable Waiter waiter;

        PendingCall(ReadProtocol.Call call, Partition partition) {
            this.call = call;
            this.partition = partition;
        }
    }

    private final StoreContext context;
    private final ResourceLoader loader;
    private final ReadService service;
    private final Connection<ReadProtocol.Response> connection;
    private final AdmissionQueue<PendingCall> admissionQueue;
    private final Pacer sendPacer;
    private final Metrics.Counter reads;
    private final Set<PendingCall> pendingCalls = new LinkedHashSet<>();
    private final List<ReadProtocol.Reply> unsentReplies = new ArrayList<>();
    private long unsentBytes;

    ReadSession(
            StoreContext context,
            ResourceLoader loader,
            ReadService service,
            Connection<ReadProtocol.Response> connection) {
        this.context = context;
        this.loader = loader;
        this.service = service;
        this.connection = connection;
        admissionQueue = new AdmissionQueue<>(MAX_LOADING_CALLS, connection::isWritable, this::startCall);
        sendPacer = new Pacer(context.getLoop(), Duration.ZERO, this::sendReplies);
        reads = context.getMetrics().getCounter("store_reads_total", "Reads and machine listings requested by workers");
        connection.send(new ReadProtocol.Replies(List.of()));
    }

    @Override
    public void onMessage(ReadProtocol.Request message) {
        switch (message) {
            case ReadProtocol.Calls(List<ReadProtocol.Call> calls) -> calls.forEach(this::acceptCall);
            case ReadProtocol.WatchAreas() -> service.addWatcher(connection);
        }
        if (pendingCalls.size() > MAX_PENDING_CALLS) {
            connection.close();
            onClose();
        }
    }

    @Override
    public void onWritable() {
        admissionQueue.startRequests();
    }

    @Override
    public void onClose() {
        service.removeWatcher(connection);
        for (PendingCall pending : pendingCalls) {
            pending.partition.cancelWaiter(requireNonNull(pending.waiter));
            admissionQueue.removeRequest(pending);
        }
        pendingCalls.clear();
    }

    private void acceptCall(ReadProtocol.Call call) {
        reads.increment();
        Partition partition = context.partitions().findServed(call.query().getPartition(context.world()));
        if (partition == null) {
            queueReply(call, new ReadProtocol.Unavailable());
            return;
        }
        var pending = new PendingCall(call, partition);
        pendingCalls.add(pending);
        pending.waiter = partition.awaitPosition(
                call.minPosition(), () -> admissionQueue.addRequest(pending, !includesTerrain(call.query())));
    }

    private void startCall(PendingCall pending) {
        Partition partition = pending.partition;
        if (!partition.isServed() || partition.getPosition() < pending.call.minPosition()) {
            finishCall(pending, new ReadProtocol.Unavailable());
            return;
        }
        switch (pending.call.query()) {
            case ReadProtocol.ListMachines query ->
                finishCall(
                        pending,
                        new ReadProtocol.Machines(
                                partition.machines.listMachines(query.areaId(), query.knownChunks())));
            case ReadProtocol.ReadResource read ->
                loader.loadForWorker(
                        partition,
                        read.resourceId(),
                        includesTerrain(read),
                        read.needsCustomData(),
                        (entry, padding) -> finishCall(pending, encodeResult(entry, read, padding)));
        }
    }

    private static boolean includesTerrain(ReadProtocol.Query query) {
        return query instanceof ReadProtocol.ReadResource read
                && read.includesTerrain()
                && read.resourceId().isChunk();
    }

    private static ReadProtocol.Result encodeResult(CacheEntry entry, ReadProtocol.ReadResource read, byte[] padding) {
        if (!entry.partition.isServed()) {
            return new ReadProtocol.Unavailable();
        }
        long position = entry.partition.getPosition();
        boolean includesTerrain = includesTerrain(read) && entry.terrain != null;
        int paddedChunkBytes = entry.partition.generation.plan().getChunkBytes(entry.id);
        int customDataBytes = entry.getResource().getCustomDataBytes();
        if (!read.needsCustomData()
                && entry.id.isChunk()
                && (paddedChunkBytes > 0 || customDataBytes > CustomDataDemand.MAX_SMALL_BYTES)) {
            return new ReadProtocol.Image(
                    entry.encodeImage(includesTerrain, false), customDataBytes + paddedChunkBytes, position);
        }
        ResourceImage image = entry.encodeImage(includesTerrain, true);
        if (padding.length > 0) {
            // Padding is added to the reply only. It is no part of the replicated state.
            Resource padded = Resource.createInitial(entry.id);
            padded.apply(new Mutation.SetCustomData(GenerationPlan.PADDING_KEY, padding));
            entry.getResource()
                    .getCustomData()
                    .forEach((key, value) -> padded.apply(new Mutation.SetCustomData(key, value)));
            image = new ResourceImage(entry.id, image.state(), image.terrain(), ResourceImage.encodeCustomData(padded));
        }
        return new ReadProtocol.Image(image, 0, position);
    }

    private void finishCall(PendingCall pending, ReadProtocol.Result result) {
        pendingCalls.remove(pending);
        queueReply(pending.call, result);
        admissionQueue.finishRequest();
    }

    private void queueReply(ReadProtocol.Call call, ReadProtocol.Result result) {
        unsentReplies.add(new ReadProtocol.Reply(call.callId(), result));
        unsentBytes += result instanceof ReadProtocol.Image read ? read.image().getByteCount() : 0;
        if (unsentBytes >= MAX_MESSAGE_BYTES) {
            sendReplies();
        } else {
            sendPacer.requestRun();
        }
    }

    private void sendReplies() {
        if (!unsentReplies.isEmpty()) {
            connection.send(new ReadProtocol.Replies(List.copyOf(unsentReplies)));
            unsentReplies.clear();
            unsentBytes = 0;
        }
    }
}
