package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a replica whose log lacks positions that a store, worker or gateway has, which happens only after a majority of
 * the log's disks lost data. New batches get the same positions, and a store would skip them. A marker file keeps the
 * replica stopped, since the node that objected may not be there at the next start.
 */
final class StorePositionGuard {
    static final String MARKER_FILE_NAME = "log-behind-stores";

    private static final Logger LOGGER = LoggerFactory.getLogger(StorePositionGuard.class);
    private static final String ERROR =
            "a %s is ahead of the commit log, so most of the log's disks were lost or rolled back; empty no directory, and see \"The commit log was rolled back\" in the runbook: %s";

    /** Lets the error name a store if one has the lost edits, since those can be recovered. Nothing is saved meanwhile. */
    private static final Duration STORE_REPORT_DELAY = Duration.ofSeconds(1);

    private final NodeContext context;
    private final Leadership leadership;
    private final LogStateMachine state;
    private final RollbackAcceptance acceptance;

    /** Whether a node has reported a position beyond the log's end in this term. */
    private boolean isBehindClient;

    StorePositionGuard(
            NodeContext context, Leadership leadership, LogStateMachine state, RollbackAcceptance acceptance) {
        this.context = context;
        this.leadership = leadership;
        this.state = state;
        this.acceptance = acceptance;
    }

    static void requireNoMarker(Disk disk) {
        try {
            if (disk.listFiles().contains(MARKER_FILE_NAME)) {
                throw new IllegalStateException(ERROR.formatted("node", "marker_file=" + MARKER_FILE_NAME));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the data directory: error=" + e, e);
        }
    }

    void onLeadershipGained() {
        isBehindClient = false;
    }

    /** Returns whether the log has reached every position reported in this term. If not, only a deposed leader survives. */
    boolean checkReport(NodeId store, ProgressReport report) {
        checkPosition(store, report.getLastPosition());
        return checkWitness(store, report.witness()) && !isBehindClient;
    }

    /** Stops the replica unless the store's history continues the log's, since no recovery can merge two histories. */
    void checkAncestry(NodeId store, ProgressReport report) {
        report.findWitnessAt(state.getPartitions().getPosition()).ifPresent(witness -> checkWitness(store, witness));
    }

    /** Like {@link #checkReport}, for the witness that a client sends in each epoch. A tool holds no state of the world, so it is no witness. */
    void checkClient(NodeId client, QualifiedPosition witness) {
        if (client.role() != Role.ADMIN
                && leadership.isAccepting()
                && !acceptance.isRequested()
                && !checkWitness(client, witness)) {
            checkPosition(client, witness.position());
        }
    }

    /** Returns whether the log has reached {@code witness}. A replica applies only committed entries, so none may disagree. */
    boolean checkWitness(NodeId client, QualifiedPosition witness) {
        boolean isReached = witness.position() <= state.getPartitions().getPosition();
        if (isReached && state.getIncarnations().contradictsWitness(witness)) {
            stopReplica(client, "reassigned_position=" + witness.position());
        }
        return isReached;
    }

    private void checkPosition(NodeId client, long clientPosition) {
        long logPosition = state.getPartitions().getPosition();
        if (clientPosition > logPosition) {
            isBehindClient = true;
            leadership.setHistoryConfirmed(false);
            String details =
                    "%s_position=%d log_position=%d".formatted(getFieldName(client), clientPosition, logPosition);
            Duration delay = client.role() == Role.CHUNKSTORE ? Duration.ZERO : STORE_REPORT_DELAY;
            leadership.confirmLeadership(() -> context.loop().schedule(delay, () -> stopReplica(client, details)));
        }
    }

    /** Blocks the event loop, which must not accept another batch. */
    private void stopReplica(NodeId client, String details) {
        try {
            context.disk().openFile(MARKER_FILE_NAME).close();
            context.disk().syncDirectory();
        } catch (IOException e) {
            LOGGER.error("cannot write the marker: file={} error={}", MARKER_FILE_NAME, e.toString());
        }
        throw new IllegalStateException(ERROR.formatted(
                client.role() == Role.CHUNKSTORE ? "chunk store" : client.role(),
                "%s=%s %s".formatted(getFieldName(client), client, details)));
    }

    private static String getFieldName(NodeId client) {
        return client.role() == Role.CHUNKSTORE ? "store" : client.role().toString();
    }
}
