package dev.wildhearth.chunkstore.read;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.cache.TerrainChecksums;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.CustomDataDemand;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.cluster.store.ReadDigest;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers one client's calls. */
final class ReadSession implements ConnectionHandler<ReadProtocol.Request> {
    private static final int MAX_LOADING_CALLS = 32;
    private static final int MAX_MESSAGE_BYTES = 256 << 10;

    /** Only a store that has lagged for long collects this many. It closes the connection, and the worker resends. */
    private static final int MAX_PENDING_CALLS = 1 << 16;

    private static final byte[] ABSENT = new byte[0];

    private static final class PendingCall {
        final ReadProtocol.Call call;
        final Partition partition;
        Partition.@Nullable Waiter waiter;
        EventLoop.Timer recheckTimer = () -> {};

        PendingCall(ReadProtocol.Call call, Partition partition) {
            this.call = call;
            this.partition = partition;
        }
    }

    private final StoreContext context;
    private final ResourceLoader loader;
    private final TerrainChecksums checksums;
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
            TerrainChecksums checksums,
            ReadService service,
            Connection<ReadProtocol.Response> connection) {
        this.context = context;
        this.loader = loader;
        this.checksums = checksums;
        this.service = service;
        this.connection = connection;
        admissionQueue = new AdmissionQueue<>(MAX_LOADING_CALLS, connection::isWritable, this::startCall);
        sendPacer = new Pacer(context.getLoop(), Duration.ZERO, this::sendReplies);
        reads = context.getMetrics().getCounter("store_reads_total", "Reads and machine listings requested by workers");
        service.addConnection(connection);
        connection.send(new ReadProtocol.Replies(List.of()));
    }

    @Override
    public void onMessage(ReadProtocol.Request message) {
        switch (message) {
            case ReadProtocol.Calls(List<ReadProtocol.Call> calls) -> calls.forEach(this::acceptCall);
            case ReadProtocol.WatchAreas() -> service.addWatcher(connection);
            case ReadProtocol.ReportMismatch(int partition) ->
                context.partitions().reportMismatch(partition);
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
        service.removeConnection(connection);
        service.removeWatcher(connection);
        for (PendingCall pending : pendingCalls) {
            pending.partition.cancelWaiter(requireNonNull(pending.waiter));
            pending.recheckTimer.cancel();
            admissionQueue.removeRequest(pending);
        }
        pendingCalls.clear();
    }

    private void acceptCall(ReadProtocol.Call call) {
        reads.increment();
        Partition partition = context.partitions().findServed(call.query().getPartition(context.world()));
        if (partition == null || !partition.isCounted()) {
            queueReply(call, new ReadProtocol.Unavailable());
            return;
        }
        var pending = new PendingCall(call, partition);
        pendingCalls.add(pending);
        long targetPosition =
                call.recheck().map(ReadProtocol.Recheck::targetPosition).orElse(0L);
        if (targetPosition > Math.max(call.minPosition(), partition.getPosition())) {
            pending.recheckTimer = context.getLoop()
                    .schedule(Duration.ofNanos(call.recheck().orElseThrow().maxWaitNanos()), () -> {
                        partition.cancelWaiter(requireNonNull(pending.waiter));
                        awaitPosition(pending, call.minPosition());
                    });
        }
        awaitPosition(pending, Math.max(call.minPosition(), targetPosition));
    }

    private void awaitPosition(PendingCall pending, long position) {
        pending.waiter = pending.partition.awaitPosition(position, () -> {
            pending.recheckTimer.cancel();
            admissionQueue.addRequest(pending, pending.call.recheck().isPresent() || isUrgent(pending.call.query()));
        });
    }

    private void startCall(PendingCall pending) {
        Partition partition = pending.partition;
        if (!partition.isServed() || partition.getPosition() < pending.call.minPosition()) {
            finishCall(pending, new ReadProtocol.Unavailable());
            return;
        }
        switch (pending.call.query()) {
            case ReadProtocol.ListMachines query -> {
                MachineIndex.Listing listing = partition.machines.listMachines(query.areaId(), query.knownChunks());
                ReadDigest digest = ReadHasher.hashListing(listing, partition.getPosition());
                finishCall(pending, createVote(pending.call, digest, () -> new ReadProtocol.Machines(listing)));
            }
            case ReadProtocol.ReadView read -> startViewRead(pending, read);
            case ReadProtocol.ReadVersion read ->
                loader.loadForViewer(
                        partition,
                        read.resourceId(),
                        false,
                        (entry, _) -> finishLoad(pending, () -> readVersion(pending.call, read, entry)));
            case ReadProtocol.ReadResource read -> startResourceRead(pending, read);
        }
    }

    private void startViewRead(PendingCall pending, ReadProtocol.ReadView read) {
        ResourceId id = read.resourceId();
        boolean skipsTerrain = id.isChunk() && canSkipTerrain(pending, id);
        ResourceLoader.Callback callback = (entry, _) -> finishTerrainLoad(
                pending, entry, id.isChunk(), skipsTerrain, checksum -> readView(pending.call, read, entry, checksum));
        if (skipsTerrain && checksums.isUnedited(pending.partition, id)) {
            var entry = new CacheEntry(pending.partition, id);
            entry.setResource(Resource.createInitial(id));
            callback.onLoaded(entry, ABSENT);
        } else {
            loader.loadForViewer(pending.partition, id, id.isChunk() && !skipsTerrain, callback);
        }
    }

    private void startResourceRead(PendingCall pending, ReadProtocol.ReadResource read) {
        boolean skipsTerrain = includesTerrain(read) && canSkipTerrain(pending, read.resourceId());
        loader.loadForWorker(
                pending.partition,
                read.resourceId(),
                includesTerrain(read) && !skipsTerrain,
                read.needsCustomData(),
                (entry, padding) -> finishTerrainLoad(
                        pending,
                        entry,
                        includesTerrain(read) || read.isBlocksOnly(),
                        skipsTerrain,
                        checksum -> readResource(pending.call, read, entry, checksum, padding)));
    }

    private boolean canSkipTerrain(PendingCall pending, ResourceId chunkId) {
        return !pending.call.needsContent()
                && !pending.call.needsExactHash()
                && checksums.findChecksum(pending.partition, chunkId).length > 0;
    }

    /** {@code voter} receives the terrain's checksum, which is empty unless {@code usesTerrain} and the generator works. */
    private void finishTerrainLoad(
            PendingCall pending,
            CacheEntry entry,
            boolean usesTerrain,
            boolean hasSkippedTerrain,
            Function<byte[], ReadProtocol.Vote> voter) {
        if (hasSkippedTerrain) {
            byte[] checksum = checksums.findChecksum(pending.partition, entry.getId());
            if (checksum.length == 0) {
                // It was removed during the load.
                startCall(pending);
            } else {
                finishLoad(pending, () -> voter.apply(checksum));
            }
        } else {
            finishLoad(
                    pending,
                    () -> voter.apply(usesTerrain && entry.hasTerrain() ? checksums.addChecksum(entry) : ABSENT));
        }
    }

    private static boolean isUrgent(ReadProtocol.Query query) {
        return switch (query) {
            case ReadProtocol.ReadView read -> !read.resourceId().isChunk();
            case ReadProtocol.ReadVersion _ -> false;
            default -> !includesTerrain(query);
        };
    }

    private static boolean includesTerrain(ReadProtocol.Query query) {
        return query instanceof ReadProtocol.ReadResource read
                && read.includesTerrain()
                && read.resourceId().isChunk();
    }

    private void finishLoad(PendingCall pending, Supplier<ReadProtocol.Vote> voteSupplier) {
        if (!connection.isWritable()) {
            admissionQueue.deferRequest(pending);
            return;
        }
        ReadProtocol.Result result = new ReadProtocol.Unavailable();
        try {
            if (pending.partition.isServed()) {
                result = voteSupplier.get();
            }
        } catch (DecodingException e) {
            // The feed may be applying a record of this partition.
            context.getLoop().execute(() -> context.partitions().reportUndecodableRow(pending.partition, e));
        }
        finishCall(pending, result);
    }

    private static ReadProtocol.Vote createVote(
            ReadProtocol.Call call, ReadDigest digest, Supplier<ReadProtocol.Content> contentSupplier) {
        return new ReadProtocol.Vote(
                digest, call.needsContent() ? Optional.of(contentSupplier.get()) : Optional.empty());
    }

    private static ReadProtocol.Vote readView(
            ReadProtocol.Call call, ReadProtocol.ReadView read, CacheEntry entry, byte[] terrainChecksum) {
        ReadDigest digest = entry.getId().isChunk()
                ? ReadHasher.hashChunk(entry, terrainChecksum, ABSENT, 0, call.needsExactHash())
                : ReadHasher.hashImage(entry, entry.encodeViewImage(false), 0, false);
        return createVote(
                call,
                digest,
                () -> new ReadProtocol.Image(entry.encodeViewImage(read.isBlocksOnly()), 0, digest.position()));
    }

    private static ReadProtocol.Vote readVersion(
            ReadProtocol.Call call, ReadProtocol.ReadVersion read, CacheEntry entry) {
        ReadDigest digest = ReadHasher.hashVersion(entry, read.isBlocksOnly());
        return createVote(call, digest, () -> new ReadProtocol.Version(digest.version()));
    }

    private static ReadProtocol.Vote readResource(
            ReadProtocol.Call call,
            ReadProtocol.ReadResource read,
            CacheEntry entry,
            byte[] terrainChecksum,
            byte[] padding) {
        if (read.isBlocksOnly() && terrainChecksum.length > 0) {
            ReadDigest digest = ReadHasher.hashBlocks(entry, terrainChecksum, call.needsExactHash());
            return createVote(
                    call, digest, () -> new ReadProtocol.Image(entry.encodeViewImage(true), 0, digest.position()));
        }
        int customDataBytes = entry.getResource().getCustomDataBytes();
        boolean mayOmitCustomData = !read.needsCustomData() && entry.getId().isChunk();
        boolean omitsCustomData = mayOmitCustomData && customDataBytes > CustomDataDemand.MAX_SMALL_BYTES;
        ResourceImage image = entry.encodeImage(includesTerrain(read) && entry.hasTerrain(), !omitsCustomData);
        ReadDigest digest = entry.getId().isChunk()
                ? ReadHasher.hashChunk(
                        entry, terrainChecksum, image.customData(), customDataBytes, call.needsExactHash())
                : ReadHasher.hashImage(entry, image, customDataBytes, false);
        int paddedChunkBytes = entry.partition.generation.plan().getChunkBytes(entry.getId());
        return createVote(
                call,
                digest,
                () -> omitsCustomData || (mayOmitCustomData && paddedChunkBytes > 0)
                        ? new ReadProtocol.Image(
                                new ResourceImage(entry.getId(), image.state(), image.terrain(), new byte[0]),
                                customDataBytes + paddedChunkBytes,
                                digest.position())
                        : new ReadProtocol.Image(addPadding(entry, image, padding), 0, digest.position()));
    }

    /** Padding is added to the reply only. It is no part of the replicated state, nor of the digest. */
    private static ResourceImage addPadding(CacheEntry entry, ResourceImage image, byte[] padding) {
        if (padding.length == 0) {
            return image;
        }
        Resource padded = Resource.createInitial(entry.getId());
        padded.apply(new Mutation.SetCustomData(GenerationPlan.PADDING_KEY, padding));
        entry.getResource()
                .getCustomData()
                .forEach((key, value) -> padded.apply(new Mutation.SetCustomData(key, value)));
        return new ResourceImage(entry.getId(), image.state(), image.terrain(), ResourceImage.encodeCustomData(padded));
    }

    private void finishCall(PendingCall pending, ReadProtocol.Result result) {
        pendingCalls.remove(pending);
        queueReply(pending.call, result);
        admissionQueue.finishRequest();
    }

    private void queueReply(ReadProtocol.Call call, ReadProtocol.Result result) {
        unsentReplies.add(new ReadProtocol.Reply(call.callId(), result));
        unsentBytes += result instanceof ReadProtocol.Vote vote ? vote.countImageBytes() : 0;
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
