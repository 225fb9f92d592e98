package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Collects stores' reports into log commands, and withdraws the reports of silent stores.
 *
 * <p>A report from before a store lost its disk must never replace a later one. Within an epoch, a store reports only on
 * a connection that has been accepted here, and accepting a connection closes the store's previous one. A report from
 * another epoch is ignored.
 */
final class ProgressService extends LeaderService<ProgressReport> {
    private final StoreLiveness liveness;
    private final HistoryCheck historyCheck;
    private final Map<NodeId, Connection<LeaderMessage>> connectionsByStore = new HashMap<>();
    private final Set<NodeId> withdrawnStores = new HashSet<>();
    private final Map<NodeId, LogCommand.StoreProgress> unproposedProgress = new TreeMap<>();

    ProgressService(Leadership leadership, LogStateMachine state, StoreLiveness liveness, HistoryCheck historyCheck) {
        super(leadership, state);
        this.liveness = liveness;
        this.historyCheck = historyCheck;
    }

    @Override
    void onConnect(Connection<LeaderMessage> connection) {
        Connection<LeaderMessage> previousConnection = connectionsByStore.put(connection.getPeer(), connection);
        if (previousConnection != null) {
            closeConnection(previousConnection);
        }
    }

    @Override
    void onDisconnect(Connection<LeaderMessage> connection) {
        connectionsByStore.remove(connection.getPeer(), connection);
        withdrawStore(connection.getPeer());
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, ProgressReport report) {
        if (report.entries().size() > state.getPartitions().getPartitionCount()) {
            closeConnection(connection);
        } else if (leadership.isAccepting() && report.epoch() == state.getEpoch()) {
            liveness.recordReport(connection.getPeer());
            if (historyCheck.checkReport(connection.getPeer(), report, state.getLockWitness())) {
                withdrawnStores.remove(connection.getPeer());
                replaceEntries(connection.getPeer(), report.entries());
            }
        }
    }

    /** Discards what this replica learned in an earlier term. */
    void clearReports() {
        withdrawnStores.clear();
        unproposedProgress.clear();
        liveness.clearHistory();
    }

    void withdrawSilentStores() {
        state.getPartitions()
                .streamPartitions()
                .flatMap(partition -> partition.getCopies().stream())
                .map(Partition.Copy::store)
                .filter(liveness::isSilent)
                .forEach(this::withdrawStore);
    }

    void proposeProgress() {
        if (!unproposedProgress.isEmpty()) {
            leadership.proposeCommand(new LogCommand.RecordProgress(List.copyOf(unproposedProgress.values())));
            unproposedProgress.clear();
        }
    }

    void publishPosition() {
        broadcastMessage(new LeaderMessage.LeaderPosition(
                state.getIncarnations().createWitness(state.getPartitions().getPosition())));
    }

    private void withdrawStore(NodeId store) {
        if (withdrawnStores.add(store)) {
            replaceEntries(store, List.of());
        }
    }

    private void replaceEntries(NodeId store, List<ProgressReport.Entry> entries) {
        unproposedProgress.put(store, new LogCommand.StoreProgress(store, entries));
    }
}
