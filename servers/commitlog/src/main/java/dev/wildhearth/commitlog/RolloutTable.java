package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayList;
import java.util.List;

/** Replicated: the position at which each of the latest plug-in rollouts took effect. No decision depends on it. */
final class RolloutTable {
    static final int MAX_START_COUNT = 1024;

    private static final Codec<Snapshot> CODEC = Codecs.derive(Snapshot.class);

    private record Snapshot(List<RolloutStart> starts, long lastSessionId) {}

    private final List<RolloutStart> starts = new ArrayList<>();

    /** That of the latest report. */
    private long lastSessionId;

    /**
     * Returns whether {@code report} is later than all recorded ones. Session ids order the reports first, because a lock
     * service whose disks were rolled back can reuse a rollout number.
     */
    boolean isLatestReport(CommitRequest.ReportRollout report) {
        return starts.isEmpty()
                || report.lastSessionId() > lastSessionId
                || (report.lastSessionId() == lastSessionId
                        && report.number() > starts.getLast().number());
    }

    /** {@code position} is the log's. */
    void recordReport(CommitRequest.ReportRollout report, long position, long wallClockMillis) {
        if (isLatestReport(report)) {
            lastSessionId = report.lastSessionId();
            addStart(new RolloutStart(report.number(), report.version(), position, position, wallClockMillis));
        }
    }

    /** Records the rollout of {@code witness}, which may have started anywhere among the positions that a rollback has lost. */
    void recordRollback(LockWitness witness, long earliestPosition, long position) {
        // Without a first report, the witness may be from a release that stored none.
        if (!starts.isEmpty() && witness.rollout().number() > starts.getLast().number()) {
            lastSessionId = Math.max(lastSessionId, witness.lastSessionId());
            addStart(new RolloutStart(
                    witness.rollout().number(), witness.rollout().version(), earliestPosition, position, 0));
        }
    }

    /** Returns the starts in log order. The list is empty until a worker has reported to this log. */
    List<RolloutStart> listStarts() {
        return List.copyOf(starts);
    }

    byte[] takeSnapshot() {
        return CODEC.encode(new Snapshot(starts, lastSessionId));
    }

    /** An empty {@code snapshot} holds no start. */
    void restoreSnapshot(byte[] snapshot) {
        Snapshot decoded = snapshot.length == 0 ? new Snapshot(List.of(), 0) : CODEC.decode(snapshot);
        starts.clear();
        starts.addAll(decoded.starts());
        lastSessionId = decoded.lastSessionId();
    }

    private void addStart(RolloutStart start) {
        if (!starts.isEmpty() && starts.getLast().isSameRollout(start)) {
            return;
        }
        starts.add(start);
        if (starts.size() > MAX_START_COUNT) {
            starts.removeFirst();
        }
        // Nothing is known about the batches before the first entry.
        starts.set(0, starts.getFirst().withEarliestPosition(0));
    }
}
