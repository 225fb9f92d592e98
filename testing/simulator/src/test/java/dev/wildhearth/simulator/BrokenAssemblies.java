package dev.wildhearth.simulator;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.chunkstore.ChunkStoreSettings;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.store.CommittedDelta;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.commitlog.CommitLogServer;
import dev.wildhearth.commitlog.CommitLogSettings;
import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Each method assembles servers that break exactly one safety rule. */
final class BrokenAssemblies {
    private BrokenAssemblies() {}

    /** The commit log accepts a batch whatever its tokens. */
    static ServerAssembly breakFenceCheck(NodeContext node, WorldSettings worldSettings) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            public Server createCommitLog(CommitLogSettings settings, ConsensusSettings consensus) {
                return new CommitLogServer(
                        context,
                        world,
                        settings,
                        new RaftReplicaFactory(context, world.instanceId(), consensus),
                        new PlacementClient(context),
                        _ -> true);
            }
        };
    }

    /** A worker uses the copy that it read before its fence, however old that is. */
    static ServerAssembly breakFenceBeforeRead(NodeContext node, WorldSettings world) {
        return new FenceInterceptingAssembly(
                node, world, (worker, resourceId, token, _) -> worker.onFenced(resourceId, token, 0));
    }

    /** A gateway's resends carry the next sequence number, so a worker cannot recognize them. */
    static ServerAssembly breakDeduplication(NodeContext node, WorldSettings world) {
        var sentEdits = new HashSet<List<Long>>();
        return new ServerAssembly(
                EditLinks.interceptRequests(
                        node,
                        (connection, message) -> connection.send(new EditProtocol.Requests(message.requests().stream()
                                .map(request -> renumberResend(request, sentEdits))
                                .toList()))),
                world);
    }

    /** A commit log replica acknowledges each write at once, and syncs it only before the next. */
    static ServerAssembly breakFsync(NodeContext node, WorldSettings world) {
        Disk disk = Proxies.replaceMethod(
                Disk.class,
                node.disk(),
                "openFile",
                arguments -> deferSyncs(node.disk().openFile((String) arguments[0])));
        return new ServerAssembly(
                node.nodeId().role() == Role.COMMITLOG ? Proxies.replaceDevices(node, node.network(), disk) : node,
                world);
    }

    /** A restarted commit log replica votes at once. */
    static ServerAssembly breakRejoin(NodeContext node, WorldSettings world) {
        if (node.nodeId().role() == Role.COMMITLOG) {
            try {
                RaftReplicaFactory.overrideRejoin(node.disk(), world.instanceId(), Role.COMMITLOG);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return new ServerAssembly(node, world);
    }

    /** A gateway treats every copy of a chunk as at least as recent as the client's cursor. */
    static ServerAssembly breakViewCursor(NodeContext node, WorldSettings worldSettings) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            protected ViewSource createViewSource(ViewSource.Listener listener) {
                return new CursorIgnoringViewSource(super.createViewSource(listener));
            }
        };
    }

    /** A gateway takes a reply's delta although its copy of the blocks lacks an earlier one. */
    static ServerAssembly breakDeltaContiguity(NodeContext node, WorldSettings world) {
        return replaceOffers(
                node,
                world,
                (source, deltas, position) -> source.offerEdit(
                        deltas.stream()
                                .map(offer -> new CommittedDelta(offer.delta(), 0))
                                .toList(),
                        position));
    }

    /** A gateway forgets the position and version to which a reply's delta has taken its copy ahead of the stores. */
    static ServerAssembly breakDeltaPosition(NodeContext node, WorldSettings worldSettings) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            @SuppressWarnings("unchecked")
            protected ViewSource createViewSource(ViewSource.Listener listener) {
                ViewSource source = super.createViewSource(listener);
                ViewSource withoutVersion =
                        Proxies.replaceVoidMethod(ViewSource.class, source, "subscribe", arguments -> {
                            source.unsubscribe((ResourceId) arguments[0]);
                            source.subscribe((ResourceId) arguments[0], (long) arguments[1]);
                        });
                return Proxies.replaceMethod(
                        ViewSource.class,
                        withoutVersion,
                        "offerEdit",
                        arguments -> source.offerEdit((List<CommittedDelta>) arguments[0], 0));
            }
        };
    }

    /** A store serves a copy from before the upgrade without comparing it. */
    static ServerAssembly breakUpgradeComparison(NodeContext node, WorldSettings worldSettings) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            public Server createChunkStore(ChunkStoreSettings settings, RowStore rows) throws IOException {
                for (int partition = 0; partition < world.partitionCount(); partition++) {
                    if (CopyStatus.readFrom(rows, partition).isMigrated()) {
                        rows.writeChanges(List.of(CopyStatus.INITIAL.toChange(partition)));
                    }
                }
                return super.createChunkStore(settings, rows);
            }
        };
    }

    private static Disk.File deferSyncs(Disk.File file) {
        return Proxies.replaceMethod(
                Disk.File.class,
                Proxies.replaceVoidMethod(Disk.File.class, file, "sync", _ -> {}),
                "write",
                arguments -> {
                    file.sync();
                    file.write((long) arguments[0], (ByteBuffer) arguments[1]);
                    return null;
                });
    }

    private interface OfferReplacement {
        boolean offerEdit(ViewSource source, List<CommittedDelta> deltas, long position);
    }

    @SuppressWarnings("unchecked")
    private static ServerAssembly replaceOffers(
            NodeContext node, WorldSettings worldSettings, OfferReplacement replacement) {
        return new ServerAssembly(node, worldSettings) {
            @Override
            protected ViewSource createViewSource(ViewSource.Listener listener) {
                ViewSource source = super.createViewSource(listener);
                return Proxies.replaceMethod(
                        ViewSource.class,
                        source,
                        "offerEdit",
                        arguments -> replacement.offerEdit(
                                source, (List<CommittedDelta>) arguments[0], (long) arguments[1]));
            }
        };
    }

    private static PlayerRequest renumberResend(PlayerRequest request, Set<List<Long>> sentEdits) {
        return request instanceof PlayerRequest.Edit edit
                        && !sentEdits.add(List.of(edit.playerId(), edit.sequenceNumber()))
                ? new PlayerRequest.Edit(
                        edit.requestId(),
                        edit.actor(),
                        edit.epoch(),
                        edit.clientId(),
                        edit.sequenceNumber() + 1,
                        edit.actionId(),
                        edit.payload(),
                        edit.preconditions(),
                        edit.anchorChunk(),
                        edit.isRedirected(),
                        edit.wasUnanswered(),
                        edit.needsDeltas(),
                        edit.pace(),
                        edit.ageMillis())
                : request;
    }

    private record CursorIgnoringViewSource(ViewSource source) implements ViewSource {
        @Override
        public void subscribe(ResourceId resourceId, long minPosition) {
            source.subscribe(resourceId, resourceId.isChunk() ? 0 : minPosition);
        }

        @Override
        public void unsubscribe(ResourceId resourceId) {
            source.unsubscribe(resourceId);
        }

        @Override
        public long getWatermark(ResourceId resourceId) {
            return resourceId.isChunk() ? Long.MAX_VALUE : source.getWatermark(resourceId);
        }

        @Override
        public long getPartitionWatermark(int partition) {
            return source.getPartitionWatermark(partition);
        }
    }
}
