package dev.wildhearth.worker;

import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.PreparedEdit;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** The rule of one player's edit, with the resources that it needs and the time that it takes. */
final class ActionRule {
    private final RuleRunner rules;
    private final EventLoop loop;
    private final PlayerRequest.Edit request;
    private final EditCost cost;

    /** Decoded on first use, so that a refused request costs little. */
    private @Nullable PreparedEdit declaredEdit;

    /** Replaces {@link #declaredEdit} until a run asks for more than the player record. */
    private @Nullable PreparedEdit undeclaredEdit;

    private boolean mayLoadDeclarations;
    private long endNanos;

    ActionRule(RuleRunner rules, EventLoop loop, PlayerRequest.Edit request, EditCost cost) {
        this.rules = rules;
        this.loop = loop;
        this.request = request;
        this.cost = cost;
        mayLoadDeclarations = request.actionId() < GameRegistry.FIRST_PLUGIN_RULE_ID;
    }

    ResourceSet getResources() {
        return getEdit().getResources();
    }

    /**
     * Returns whether the declared resources may be leased and loaded. A plug-in's rule may check its player only in
     * {@code apply}, so it must first get as far as using one of them.
     */
    boolean checkDeclarations() {
        if (!mayLoadDeclarations && undeclaredEdit == null && getResources().size() > 1) {
            long startNanos = loop.getMonotonicNanos();
            mayLoadDeclarations = rules.needsOtherResources(getEdit());
            cost.addRuleTime(loop.getMonotonicNanos() - startNanos);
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
        endNanos = loop.getMonotonicNanos();
        cost.addRuleTime(endNanos - startNanos);
        if (result instanceof ExecutionResult.Incomplete) {
            mayLoadDeclarations = true;
            undeclaredEdit = null;
        }
        return result;
    }

    /** Returns when the last {@link #executeRule} ended. */
    long getEndNanos() {
        return endNanos;
    }

    private PreparedEdit getEdit() {
        if (undeclaredEdit != null) {
            return undeclaredEdit;
        }
        if (declaredEdit == null) {
            long startNanos = loop.getMonotonicNanos();
            declaredEdit = rules.getEngine()
                    .prepareAction(
                            request.actor(),
                            request.sequenceNumber(),
                            request.actionId(),
                            request.payload(),
                            request.wasUnanswered());
            cost.addRuleTime(loop.getMonotonicNanos() - startNanos);
        }
        return declaredEdit;
    }
}
