package dev.wildhearth.chunkstore.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.cache.ResourceCache;
import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.read.AdmissionQueue;
import dev.wildhearth.chunkstore.read.ReadHasher;
import dev.wildhearth.cluster.store.ReadDigest;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends one gateway's subscriptions. A new one receives no delta while it is pending. Its first event is
 * encoded and queued in the same step that registers it for deltas, so no delta is missed or overtakes that event.
 */
final class ViewSession implements ConnectionHandler<ViewProtocol.Commands> {
    private static final int MAX_LOADING_REQUESTS = 128;

    private static final class PendingRequest {
        final ViewProtocol.Subscribe command;
        final Partition partition;
        Partition.@Nullable Waiter waiter;

        PendingRequest(ViewProtocol.Subscribe command, Partition partition) {
            this.command = command;
            this.partition = partition;
        }

        /** Before the choice of a branch, the same version may have had other content. */
        boolean precedesBranch() {
            return command.minPosition() < partition.status.branchPosition();
        }

        Optional<ReadDigest> filterDigest(ReadDigest digest) {
            return partition.isCounted() ? Optional.of(digest) : Optional.empty();
        }

        boolean hasVersionOf(CacheEntry entry) {
            if (precedesBranch()) {
                return false;
            }
            return (command.isBlocksOnly() && entry.getId().isChunk())
                    ? command.nextVersion() > entry.getBlockVersion() && command.nextVersion() <= entry.getVersion() + 1
                    : command.nextVersion() == entry.getVersion() + 1;
        }
    }

    final ViewSender sender;

    private final StoreContext context;
    private final ResourceCache cache;
    private final ResourceLoader loader;
    private final ViewService service;
    private final AdmissionQueue<PendingRequest> admissionQueue;
    private final Metrics.Counter snapshots;

    /** By partition and resource id. */
    private final Int2ObjectMap<Long2ObjectMap<PendingRequest>> pendingRequests = new Int2ObjectOpenHashMap<>();

    ViewSession(
            StoreContext context, ResourceCache cache, ResourceLoader loader, ViewService service, ViewSender sender) {
        this.context = context;
        this.cache = cache;
        this.loader = loader;
        this.service = service;
        this.sender = sender;
        admissionQueue = new AdmissionQueue<>(MAX_LOADING_REQUESTS, sender::canSendSnapshot, this::loadResource);
        snapshots = context.getMetrics().getCounter("store_snapshots_total", "Snapshots sent to gateways");
    }

    @Override
    public void onMessage(ViewProtocol.Commands message) {
        for (ViewProtocol.Command command : message.commands()) {
            switch (command) {
                case ViewProtocol.Subscribe subscribe -> startSubscription(subscribe);
                case ViewProtocol.Unsubscribe(ResourceId id) ->
                    endSubscription(context.world().getPartition(id), id);
                case ViewProtocol.ReportMismatch(int partition) ->
                    context.partitions().reportMismatch(partition);
                case ViewProtocol.UnsubscribePartition(int partition) -> endSubscriptions(partition);
                case ViewProtocol.AcknowledgeSnapshots(long byteCount) -> sender.acknowledgeSnapshots(byteCount);
            }
        }
        admissionQueue.startRequests();
    }

    @Override
    public void onClose() {
        IntStream.range(0, context.world().partitionCount()).forEach(this::endSubscriptions);
        service.removeSession(this);
    }

    void refusePartition(int partition) {
        endSubscriptions(partition);
        sender.queueEvent(new ViewProtocol.PartitionUnavailable(partition));
    }

    private void startSubscription(ViewProtocol.Subscribe command) {
        int index = context.world().getPartition(command.resourceId());
        Partition partition = context.partitions().findServed(index);
        if (partition == null) {
            refusePartition(index);
            return;
        }
        cancelPendingRequest(index, command.resourceId());
        sender.addPartition(index);
        var request = new PendingRequest(command, partition);
        getPendingRequests(index).put(command.resourceId().value(), request);
        request.waiter = partition.awaitPosition(command.minPosition(), () -> admitRequest(request));
    }

    private void admitRequest(PendingRequest request) {
        ResourceId id = request.command.resourceId();
        CacheEntry cached = cache.findEntry(request.partition, id);
        if (cached != null && request.hasVersionOf(cached)) {
            resumeSubscription(request, cached);
        } else {
            // A login waits for a player record, and players are looking at a chunk that changed during a failover.
            admissionQueue.addRequest(request, !id.isChunk() || (cached != null && request.command.nextVersion() > 0));
        }
    }

    /** Loads a chunk's terrain only once it is known that the subscriber needs a snapshot. */
    private void loadResource(PendingRequest request) {
        ResourceId id = request.command.resourceId();
        CacheEntry cached = cache.findEntry(request.partition, id);
        boolean needsSnapshot = cached == null ? request.command.nextVersion() == 0 : !request.hasVersionOf(cached);
        loader.loadForViewer(
                request.partition,
                id,
                needsSnapshot && id.isChunk(),
                (entry, _) -> answerRequest(request, entry, needsSnapshot));
    }

    private void answerRequest(PendingRequest request, CacheEntry entry, boolean hasRequestedTerrain) {
        if (request.equals(
                getPendingRequests(request.partition.index).get(entry.getId().value()))) {
            if (request.hasVersionOf(entry)) {
                resumeSubscription(request, entry);
            } else if (entry.getId().isChunk() && !entry.hasTerrain() && hasRequestedTerrain) {
                getPendingRequests(request.partition.index).remove(entry.getId().value());
                service.removeSubscriber(request.partition.index, entry.getId().value(), sender);
                sender.queueEvent(new ViewProtocol.TerrainFailed(request.command.requestId(), entry.getId()));
            } else if (entry.getId().isChunk() && !entry.hasTerrain()) {
                loadResource(request);
                return;
            } else if (!sender.canQueueLoadedSnapshot()) {
                admissionQueue.deferRequest(request);
                return;
            } else {
                snapshots.increment();
                ResourceImage image = entry.encodeViewImage(request.command.isBlocksOnly());
                activateSubscription(
                        request,
                        entry,
                        new ViewProtocol.Snapshot(
                                request.command.requestId(),
                                image,
                                request.partition.getPosition(),
                                request.precedesBranch(),
                                request.filterDigest(ReadHasher.hashImage(entry, image, 0, false))));
            }
        }
        admissionQueue.finishRequest();
    }

    private void resumeSubscription(PendingRequest request, CacheEntry entry) {
        long position = request.partition.getPosition();
        ViewProtocol.Subscribe command = request.command;
        activateSubscription(
                request,
                entry,
                new ViewProtocol.Resumed(
                        command.requestId(),
                        command.resourceId(),
                        position,
                        request.filterDigest(ReadHasher.hashVersion(entry, command.isBlocksOnly()))));
    }

    private void activateSubscription(PendingRequest request, CacheEntry entry, ViewProtocol.Event firstEvent) {
        long key = request.command.resourceId().value();
        getPendingRequests(request.partition.index).remove(key);
        service.addSubscriber(entry, sender, request.command.isBlocksOnly());
        sender.queueEvent(firstEvent);
    }

    private void endSubscription(int partition, ResourceId id) {
        cancelPendingRequest(partition, id);
        service.removeSubscriber(partition, id.value(), sender);
    }

    private void cancelPendingRequest(int partition, ResourceId id) {
        PendingRequest request = getPendingRequests(partition).remove(id.value());
        if (request != null) {
            cancelRequest(request);
        }
    }

    private void endSubscriptions(int partition) {
        if (partition >= 0 && sender.removePartition(partition)) {
            getPendingRequests(partition).values().forEach(this::cancelRequest);
            pendingRequests.remove(partition);
            service.removeFromPartition(partition, sender);
        }
    }

    private void cancelRequest(PendingRequest request) {
        request.partition.cancelWaiter(requireNonNull(request.waiter));
        admissionQueue.removeRequest(request);
    }

    private Long2ObjectMap<PendingRequest> getPendingRequests(int partition) {
        return pendingRequests.computeIfAbsent(partition, _ -> new Long2ObjectOpenHashMap<>());
    }
}
