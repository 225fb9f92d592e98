package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assigns every partition to the same stores. */
final class MutablePartitionView implements PartitionView {
    private final List<Runnable> listeners = new ArrayList<>();
    private List<NodeId> stores;
    private List<NodeId> joiningStores = List.of();

    MutablePartitionView(int... storeIndexes) {
        setStores(storeIndexes);
    }

    void setStores(int... storeIndexes) {
        stores = Arrays.stream(storeIndexes)
                .mapToObj(index -> new NodeId(Role.CHUNKSTORE, index))
                .toList();
        joiningStores = List.of();
        listeners.forEach(Runnable::run);
    }

    /** Starts a move, which the next {@link #setStores} ends. */
    void setJoiningStore(NodeId store) {
        joiningStores = List.of(store);
        listeners.forEach(Runnable::run);
    }

    @Override
    public List<NodeId> getServingStores(int partition) {
        return stores;
    }

    @Override
    public List<NodeId> getJoiningStores(int partition) {
        return joiningStores;
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
