package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LogWitness;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a replica whose log lacks positions that a store has, which happens only after a majority of the log's disks lost
 * data. New batches get the same positions, and the store would skip them. A marker file keeps the replica stopped,
 * since each restart could accept a few batches before a store objects.
 */
final class StorePositionGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorePositionGuard.class);
    private static final String MARKER_FILE_NAME = "log-behind-stores";
    private static final String ERROR =
            "a chunk store is ahead of the commit log, so most of the log's disks were lost or rolled back; see \"Disks and data\" in the runbook: ";

    private final NodeContext context;
    private final Leadership leadership;
    private final LogStateMachine state;

    StorePositionGuard(NodeContext context, Leadership leadership, LogStateMachine state) {
        this.context = context;
        this.leadership = leadership;
        this.state = state;
    }

    static void requireNoMarker(Disk disk) {
        try {
            if (disk.listFiles().contains(MARKER_FILE_NAME)) {
                throw new IllegalStateException(ERROR + "marker_file=" + MARKER_FILE_NAME);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the data directory: error=" + e, e);
        }
    }

    /** Returns whether the log has reached every position of {@code report}. If not, only a deposed leader survives. */
    boolean checkReport(NodeId store, ProgressReport report) {
        long logPosition = state.getPartitions().getPosition();
        long storePosition = report.entries().stream()
                .mapToLong(ProgressReport.Entry::position)
                .max()
                .orElse(0);
        if (storePosition > logPosition) {
            leadership.confirmLeadership(() -> stopReplica(
                    "store=%s store_position=%d log_position=%d".formatted(store, storePosition, logPosition)));
        }
        return storePosition <= logPosition;
    }

    /** Returns whether the log has reached {@code witness}. A replica applies only committed entries, so none may disagree. */
    boolean checkWitness(NodeId store, LogWitness witness) {
        boolean isReached = witness.position() <= state.getPartitions().getPosition();
        if (isReached && state.getIncarnations().contradictsWitness(witness)) {
            stopReplica("store=%s reassigned_position=%d".formatted(store, witness.position()));
        }
        return isReached;
    }

    /** Blocks the event loop, which must not accept another batch. */
    private void stopReplica(String details) {
        try {
            context.disk().openFile(MARKER_FILE_NAME).close();
            context.disk().syncDirectory();
        } catch (IOException e) {
            LOGGER.error("cannot write the marker: file={} error={}", MARKER_FILE_NAME, e.toString());
        }
        throw new IllegalStateException(ERROR + details);
    }
}
