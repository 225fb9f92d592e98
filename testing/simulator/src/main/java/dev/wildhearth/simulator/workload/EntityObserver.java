package dev.wildhearth.simulator.workload;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.Trace;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One client's view of the {@link EntityPlugin}'s entities, which must never lose one that stays in range. */
final class EntityObserver implements ClientListener {
    private final EntityView view;
    private final Trace trace;
    private final Set<Long> shownIds = new HashSet<>();
    private final Set<Long> lostIds = new HashSet<>();

    EntityObserver(SimulatedCluster cluster) {
        view = new EntityView(cluster.getSimulation()::getNowNanos);
        trace = cluster.getTrace();
    }

    @Override
    public boolean needsEntities() {
        return true;
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        view.onFrameReceived(frame);
        if (frame.getOtherFields().hasEntityUpdates()) {
            trace.addCount("entity_frames", 1);
            shownIds.stream().filter(id -> !view.getEntities().containsKey(id)).forEach(lostIds::add);
            shownIds.addAll(view.getEntities().keySet());
        }
    }

    Map<Long, VisibleEntity> getEntities() {
        return view.getEntities();
    }

    /** Returns the entities that some frame has removed from the view. */
    Set<Long> getLostIds() {
        return lostIds;
    }
}
