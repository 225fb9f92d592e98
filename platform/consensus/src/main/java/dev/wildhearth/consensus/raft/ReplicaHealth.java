package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that a replica's disk has stalled or that its group has stopped committing, and reports both. */
final class ReplicaHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHealth.class);
    private static final Duration WRITE_STALL_TIMEOUT = Duration.ofSeconds(3);

    private final RaftContext raft;
    private final EventLoop loop;
    /** Leaves time for an election. */
    private final long commitStallTimeoutMillis;

    private final Metrics.Gauge oldestWriteAge;
    private final Metrics.Gauge committing;
    /** When the leader last committed an entry or had none to commit, as far as this replica knows. */
    private long progressNanos;

    private boolean wasDiskStalled;

    ReplicaHealth(RaftContext raft) {
        this.raft = raft;
        loop = raft.node().loop();
        progressNanos = loop.getMonotonicNanos();
        commitStallTimeoutMillis =
                WRITE_STALL_TIMEOUT.plus(raft.settings().electionTimeout()).toMillis();
        Metrics metrics = raft.node().metrics();
        oldestWriteAge =
                metrics.getGauge("raft_oldest_write_age_milliseconds", "Age of the oldest unfinished write of the log");
        committing =
                metrics.getGauge("raft_committing", "1 while the group commits, or has a leader and nothing to commit");
    }

    /** Records the leader's own observation, or the one in its heartbeat. */
    void recordCommitStall(long stallMillis) {
        progressNanos =
                loop.getMonotonicNanos() - Duration.ofMillis(stallMillis).toNanos();
    }

    long getCommitStallMillis() {
        return Duration.ofNanos(loop.getMonotonicNanos() - progressNanos).toMillis();
    }

    boolean isCommitting() {
        return getCommitStallMillis() <= commitStallTimeoutMillis;
    }

    boolean isDiskStalled() {
        return raft.store().getOldestWriteAge().compareTo(WRITE_STALL_TIMEOUT) > 0;
    }

    /** A replica that has not rejoined is expected to wait for its group, which its state already reports. */
    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        long writeAgeMillis = raft.store().getOldestWriteAge().toMillis();
        raft.store()
                .getWriteFailure()
                .ifPresentOrElse(failure -> problems.add("cannot write the log: error=" + failure), () -> {
                    if (isDiskStalled()) {
                        problems.add("a write of the log has stalled: age_millis=" + writeAgeMillis);
                    }
                });
        if (raft.rejoin().hasRejoined() && !isCommitting()) {
            problems.add(
                    "the group is not committing, or its entries do not reach this replica: group=%s stall_millis=%d leader=%s"
                            .formatted(
                                    raft.node().nodeId().role(),
                                    getCommitStallMillis(),
                                    raft.core()
                                            .getLeader()
                                            .map(Object::toString)
                                            .orElse("none")));
        }
        return problems;
    }

    void handleTick() {
        long writeAgeMillis = raft.store().getOldestWriteAge().toMillis();
        oldestWriteAge.set(writeAgeMillis);
        committing.set(raft.rejoin().hasRejoined() && isCommitting() ? 1 : 0);
        if (isDiskStalled() && !wasDiskStalled) {
            LOGGER.warn("A write of the log has stalled: ageMillis={}", writeAgeMillis);
        } else if (!isDiskStalled() && wasDiskStalled) {
            LOGGER.info("The stalled write of the log has finished");
        }
        wasDiskStalled = isDiskStalled();
    }
}
