package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.List;

/** Receives the partition map from the leader, and keeps the last one while there is no leader. */
public final class PartitionViewClient implements PartitionView {
    private final LeaderConnection<QualifiedPosition, LeaderMessage> leader;
    private final boolean isTool;
    private final List<Runnable> listeners = new ArrayList<>();
    private List<PartitionMap.Assignment> assignments = List.of();
    private List<PartitionHistory.Entry> histories = List.of();
    private LogHistory logHistory = LogHistory.UNKNOWN;
    private QualifiedPosition witness = QualifiedPosition.NONE;

    public PartitionViewClient(NodeContext context) {
        isTool = context.nodeId().role() == Role.ADMIN;
        leader = new LeaderConnection<>(
                context, Role.COMMITLOG, LogProtocols.PARTITIONS, this::sendWitness, this::handleMessage);
    }

    @Override
    public List<NodeId> getServingStores(int partition) {
        return getAssignment(partition).servingStores();
    }

    @Override
    public List<NodeId> getJoiningStores(int partition) {
        return getAssignment(partition).getJoiningStores();
    }

    @Override
    public PartitionHistory getHistory(int partition) {
        for (PartitionHistory.Entry entry : histories) {
            if (entry.partition() == partition) {
                return entry.history();
            }
        }
        return PartitionHistory.INITIAL;
    }

    @Override
    public boolean hasLeader() {
        return leader.findLeader().isPresent();
    }

    @Override
    public long getLogPosition() {
        return witness.position();
    }

    @Override
    public LogHistory getLogHistory() {
        return logHistory;
    }

    @Override
    public boolean knowsLogHistoryAt(long position) {
        return position <= witness.position() || leader.findLeader().isPresent();
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void close() {
        leader.close();
    }

    private PartitionMap.Assignment getAssignment(int partition) {
        return assignments.isEmpty() ? PartitionMap.Assignment.EMPTY : assignments.get(partition);
    }

    /** A tool's position may be from before a rollback of all disks, and would stop a log of release 0.5.0. */
    private void sendWitness() {
        if (isTool) {
            witness = QualifiedPosition.NONE;
        }
        leader.send(witness);
    }

    private void handleMessage(LeaderMessage message) {
        if (message instanceof LeaderMessage.LeaderPosition(QualifiedPosition received)) {
            witness = witness.selectLater(received);
        }
        if (message instanceof LeaderMessage.LogHistoryChanged(LogHistory received)) {
            boolean isRolledBack = received.rollbackPosition() != logHistory.rollbackPosition();
            logHistory = received;
            if (isRolledBack && !assignments.isEmpty()) {
                List.copyOf(listeners).forEach(Runnable::run);
            }
        }
        if (message instanceof LeaderMessage.MapChanged(PartitionMap map, var newHistories)
                && !(map.assignments().equals(assignments) && newHistories.equals(histories))) {
            assignments = map.assignments();
            histories = newHistories;
            List.copyOf(listeners).forEach(Runnable::run);
        }
    }
}
