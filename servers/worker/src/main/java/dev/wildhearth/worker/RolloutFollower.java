package dev.wildhearth.worker;

import dev.wildhearth.cluster.log.CommitRequest;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.player.GatewayConnection;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part in a {@link PluginRollout}. It stops running edits, acknowledges once those that have run are
 * committed, and continues with the new rules once every session has acknowledged or ended.
 */
final class RolloutFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(RolloutFollower.class);
    private static final long RESEND_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final WorkerContext worker;
    private final RuleSource source;
    private final Set<GatewayConnection> gateways = new LinkedHashSet<>();
    private PluginRollout rollout = PluginRollout.NONE;

    /** The rollout whose rules the engine has. */
    private long activeNumber;

    private long nextAcknowledgementNanos;
    private boolean isPaused;
    private boolean lacksRules;

    RolloutFollower(WorkerContext worker, RuleSource source) {
        this.worker = worker;
        this.source = source;
    }

    boolean isPaused() {
        return isPaused;
    }

    /** Returns {@code gateway}, which receives the content of each version that is activated until it is closed. */
    GatewayConnection subscribeGateway(GatewayConnection gateway) {
        gateways.removeIf(GatewayConnection::isClosed);
        gateways.add(gateway);
        return gateway;
    }

    /** Returns whether another worker may already run a later version than this one. */
    boolean mayHaveOutdatedRules(@Nullable WorkerSession session) {
        return rollout.number() > activeNumber || (session != null && isPaused);
    }

    /** Returns whether other workers run a version that this one has not loaded. */
    boolean lacksRules() {
        return lacksRules;
    }

    Optional<String> findProblem() {
        return lacksRules
                ? Optional.of("the active plug-ins are not loaded: version=" + rollout.version())
                : Optional.empty();
    }

    /** Call it when a session opens, when the placement changes, and in each tick. */
    void followRollout(@Nullable WorkerSession session) {
        rollout = worker.placement().getRollout();
        if (rollout.number() > activeNumber) {
            Optional<RuleRegistry> rules = source.requestRules(rollout.version());
            lacksRules = rollout.isComplete() && rules.isEmpty();
            if (rollout.isComplete()) {
                rules.ifPresent(this::activateRules);
            } else if (session != null) {
                acknowledgeIfDrained(session);
            }
        }
        boolean wasPaused = isPaused;
        // A rollout does not wait for a later session, so that session must know of it before it runs an edit.
        isPaused =
                session == null || worker.placement().isOlderThan(session.sessionId) || rollout.number() > activeNumber;
        if (session != null && wasPaused && !isPaused) {
            if (rollout.number() == 0) {
                reportRollout();
                source.onNoRollout();
            }
            session.scheduler.resumeExecution();
        }
    }

    private void acknowledgeIfDrained(WorkerSession session) {
        long nowNanos = worker.loop().getMonotonicNanos();
        if (session.pipeline.isEmpty() && nowNanos >= nextAcknowledgementNanos) {
            nextAcknowledgementNanos = nowNanos + RESEND_INTERVAL_NANOS;
            worker.placement()
                    .sendRequest(new PlacementProtocol.AcknowledgeRollout(rollout.number(), session.sessionId));
        }
    }

    private void reportRollout() {
        worker.commitStream()
                .reportRollout(new CommitRequest.ReportRollout(
                        rollout.number(),
                        rollout.version(),
                        worker.placement().getOpenSessions().lastSessionId()));
    }

    private void activateRules(RuleRegistry rules) {
        LOGGER.info("activating plug-ins: version={} number={}", rollout.version(), rollout.number());
        // A session that ended without acknowledging may have a batch of the earlier rules in flight.
        worker.commitStream().endOtherSessions(worker.placement().getOpenSessions());
        reportRollout();
        worker.engine().replaceRules(rules);
        activeNumber = rollout.number();
        source.onActivated(rollout.number(), rollout.version());
        gateways.forEach(gateway -> gateway.announceContent(worker.engine().getContent()));
    }
}
