package dev.wildhearth.commitlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.log.RecordFeedClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulation.SimulatedNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A chunk store that keeps each partition as a list of events. It flushes periodically and copies from its peers. */
final class MemoryStore implements RecordFeed.Listener {
    static final long MARKER_VALUE = -1;

    record Event(long position, long value) {}

    record Copy(List<Event> events, long position) {}

    final SimulatedNode node;

    /** The store's disk: immutable copies by partition. */
    final Map<Integer, Copy> flushedCopies = new TreeMap<>();

    Duration copyDuration = Duration.ofMillis(500);
    int truncationCount;
    private final List<MemoryStore> peers;
    private final Map<Integer, Copy> copies = new TreeMap<>();
    private final Set<Integer> copyingPartitions = new HashSet<>();
    private @Nullable RecordFeed feed;

    MemoryStore(SimulatedNode node, List<MemoryStore> peers) {
        this.node = node;
        this.peers = peers;
    }

    void startProcess() {
        NodeContext context = node.start();
        feed = new RecordFeedClient(context, this);
        copies.clear();
        copyingPartitions.clear();
        flushedCopies.forEach(this::followCopy);
        var view = new PartitionViewClient(context);
        context.loop().scheduleRepeating(Duration.ofMillis(200), () -> {
            reconcileCopies(view);
            copies.forEach(this::flushCopy);
        });
    }

    void createEmptyCopies(PartitionMap map) {
        for (int partition = 0; partition < LogCluster.PARTITION_COUNT; partition++) {
            if (map.assignments().get(partition).servingStores().contains(node.getId())) {
                followCopy(partition, new Copy(List.of(), LogCluster.WORLD.getInitialCounter()));
            }
        }
    }

    RecordFeed getFeed() {
        return requireNonNull(feed);
    }

    List<Event> getEvents(int partition) {
        return getCopy(partition).events();
    }

    long getWatermark(int partition) {
        return getCopy(partition).position();
    }

    @Override
    public void onRecord(int partition, long position, long wallClockMillis, byte[] deltas) {
        appendEvent(partition, new Event(position, ByteBuffer.wrap(deltas).getLong()));
    }

    @Override
    public void onLoadStep(int partition, long position, LoadStep step) {
        throw new AssertionError("unexpected load step: position=" + position);
    }

    @Override
    public void onMarker(int partition, long position) {
        appendEvent(partition, new Event(position, MARKER_VALUE));
    }

    @Override
    public void onWatermark(int partition, long position) {
        assertThat(position).isGreaterThanOrEqualTo(getWatermark(partition));
        copies.put(partition, new Copy(getEvents(partition), position));
    }

    @Override
    public void onTruncated(int partition) {
        truncationCount++;
        deleteCopy(partition);
    }

    private Copy getCopy(int partition) {
        return requireNonNull(copies.get(partition));
    }

    private void appendEvent(int partition, Event event) {
        assertThat(event.position()).isGreaterThan(getWatermark(partition));
        getEvents(partition).add(event);
        onWatermark(partition, event.position());
    }

    private void followCopy(int partition, Copy copy) {
        copies.put(partition, new Copy(new ArrayList<>(copy.events()), copy.position()));
        getFeed().followPartition(partition, copy.position());
    }

    private void flushCopy(int partition, Copy copy) {
        flushedCopies.put(partition, new Copy(List.copyOf(copy.events()), copy.position()));
        getFeed().reportFlushed(partition, copy.position());
    }

    private void deleteCopy(int partition) {
        copies.remove(partition);
        flushedCopies.remove(partition);
    }

    private void reconcileCopies(PartitionView view) {
        for (int partition = 0; partition < LogCluster.PARTITION_COUNT; partition++) {
            List<NodeId> servingStores = view.getServingStores(partition);
            boolean isAssigned = servingStores.contains(node.getId())
                    || view.getJoiningStores(partition).contains(node.getId());
            if (isAssigned && !copies.containsKey(partition) && copyingPartitions.add(partition)) {
                copyFromPeer(partition, servingStores);
            } else if (!isAssigned && !servingStores.isEmpty() && copies.containsKey(partition)) {
                getFeed().unfollowPartition(partition);
                deleteCopy(partition);
            }
        }
    }

    private void copyFromPeer(int partition, List<NodeId> servingStores) {
        getFeed().reportLost(partition);
        Optional<Copy> source = servingStores.stream()
                .map(store -> peers.get(store.index()))
                .filter(peer -> LogCluster.isActive(peer.node))
                .flatMap(peer -> Stream.ofNullable(peer.flushedCopies.get(partition)))
                .max(Comparator.comparingLong(Copy::position));
        node.getContext().loop().schedule(copyDuration, () -> {
            copyingPartitions.remove(partition);
            source.ifPresent(copy -> followCopy(partition, copy));
        });
    }
}
