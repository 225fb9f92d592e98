package dev.wildhearth.worker.player;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A player's edit as a call of its rule, with the resources that it needs and what it has cost. */
final class Action {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCH_BYTES = 512;

    final PlayerRequest.Edit request;
    final long arrivalNanos;
    final boolean isInHotArea;
    final EditCost cost = new EditCost();

    private final RuleRunner rules;
    private final EventLoop loop;
    private final RuleTimeBudget timeBudget;
    private final EditFailures failures;

    /** Decoded on first use, so that a refused request costs little. */
    private @Nullable PreparedEdit declaredEdit;

    /** Replaces {@link #declaredEdit} until a run asks for more than the player record. */
    private @Nullable PreparedEdit undeclaredEdit;

    /** Present while the rule is not to run, because the edit is refused or the cached record has its outcome. */
    private @Nullable ResourceSet recordOnly;

    private boolean mayLoadDeclarations;
    private long endNanos;

    Action(
            RuleRunner rules,
            EventLoop loop,
            RuleTimeBudget timeBudget,
            EditFailures failures,
            PlayerRequest.Edit request,
            long arrivalNanos,
            boolean isInHotArea) {
        this.rules = rules;
        this.loop = loop;
        this.timeBudget = timeBudget;
        this.failures = failures;
        this.request = request;
        this.arrivalNanos = arrivalNanos;
        this.isInHotArea = isInHotArea;
        mayLoadDeclarations = request.actionId() < GameRegistry.FIRST_PLUGIN_RULE_ID;
    }

    ResourceSet getResources() {
        return recordOnly != null ? recordOnly : getEdit().getResources();
    }

    /** Returns whether the rule may be called now, although it is not the edit's turn. */
    boolean mayCallRuleEarly() {
        return !timeBudget.isExhausted();
    }

    /** Like {@link #mayCallRuleEarly}, for {@link #getResources}, which calls the rule only once. */
    boolean mayGetResourcesEarly() {
        return declaredEdit != null || mayCallRuleEarly();
    }

    Object createFailureKey() {
        return List.of(request.playerId(), request.clientId(), request.sequenceNumber(), isRuleSkipped());
    }

    boolean isPastDeadline(DeadlineClock clock) {
        long deadlineUnixMillis = request.preconditions().deadlineUnixMillis();
        return deadlineUnixMillis != 0
                && (!clock.isSet() || Long.compareUnsigned(clock.getMillis(), deadlineUnixMillis) > 0);
    }

    boolean isRuleSkipped() {
        return recordOnly != null;
    }

    /** Reduces the resources to the player record. */
    void skipRule() {
        recordOnly = rules.getEngine()
                .prepareEmptyEdit(ResourceId.ofPlayer(request.playerId()))
                .getResources();
    }

    void restoreRule() {
        recordOnly = null;
    }

    /** Starts loading the request into the CPU cache. The caller must store the result, which has no meaning. */
    long prefetchRequest() {
        byte[] payload = request.payload();
        long sum = request.anchorChunk().value();
        for (int offset = 0; offset < Math.min(payload.length, MAX_PREFETCH_BYTES); offset += CACHE_LINE_BYTES) {
            sum += payload[offset];
        }
        return sum;
    }

    /**
     * Returns whether the declared resources may be leased and loaded. A plug-in's rule may check its player only in
     * {@code apply}, so it must first get as far as using one of them.
     */
    boolean checkDeclarations() {
        if (!mayLoadDeclarations && undeclaredEdit == null && getResources().size() > 1) {
            mayLoadDeclarations = callRuleEarly(() -> rules.needsOtherResources(getEdit()));
        }
        return mayLoadDeclarations;
    }

    /** Postpones the declared resources unless {@link #checkDeclarations} allows them, and returns whether it did. */
    boolean tryPostponeDeclarations() {
        if (getResources().size() == 1 || checkDeclarations()) {
            return false;
        }
        undeclaredEdit = getEdit().withoutDeclarations();
        return true;
    }

    ExecutionResult executeRule() {
        PreparedEdit edit = getEdit();
        long startNanos = loop.getMonotonicNanos();
        ExecutionResult result = rules.executeEdit(edit, request.anchorChunk());
        recordRuleCall(startNanos);
        if (result instanceof ExecutionResult.Incomplete) {
            mayLoadDeclarations = true;
            undeclaredEdit = null;
        }
        return result;
    }

    /** Returns when the last call of the rule ended. */
    long getEndNanos() {
        return endNanos;
    }

    /** The call may be part of the admission or of another edit's dispatch, so it records its own failure. */
    private <T> T callRuleEarly(Supplier<T> call) {
        try {
            long startNanos = loop.getMonotonicNanos();
            T result = call.get();
            recordRuleCall(startNanos);
            return result;
        } catch (Throwable e) {
            failures.recordFailedEdit(createFailureKey());
            throw e;
        }
    }

    private void recordRuleCall(long startNanos) {
        endNanos = loop.getMonotonicNanos();
        cost.addRuleTime(endNanos - startNanos);
        timeBudget.recordCall(startNanos, endNanos);
    }

    private PreparedEdit getEdit() {
        if (undeclaredEdit != null) {
            return undeclaredEdit;
        }
        if (declaredEdit == null) {
            declaredEdit = callRuleEarly(() -> rules.getEngine()
                    .prepareAction(
                            request.actor(),
                            request.sequenceNumber(),
                            request.actionId(),
                            request.payload(),
                            request.preconditions().blocks(),
                            request.wasUnanswered()));
        }
        return declaredEdit;
    }
}
