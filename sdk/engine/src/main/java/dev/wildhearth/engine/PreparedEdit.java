package dev.wildhearth.engine;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.JournalEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A rule bound to its decoded payload. It can be executed any number of times. */
public final class PreparedEdit {
    private final ResourceSet resources;
    private final long payerId;
    private final Consumer<WorkingSet> body;

    /** The registry from which {@link #body} has its rule, if it has one. */
    private @Nullable RuleRegistry rules;

    /** See {@link RuleTimeAccount}. */
    private int preparationTimeUnits;

    PreparedEdit(ResourceSet resources, long payerId, Consumer<WorkingSet> body) {
        this.payerId = payerId;
        this.resources = resources;
        this.body = body;
    }

    /** Returns every resource that was declared, or used by a run so far. */
    public ResourceSet getResources() {
        return resources;
    }

    /** Returns the same edit with only the player's record or the machine's chunk. It asks for others as it runs. */
    public PreparedEdit withoutDeclarations() {
        return new PreparedEdit(resources.withOnlyOwnResource(), payerId, body)
                .bindTo(rules)
                .chargePreparationTime(preparationTimeUnits);
    }

    /** See {@link QuotaLedger#payerId}. */
    long getPayerId() {
        return payerId;
    }

    /** Makes this edit unusable with any other registry, and returns it. */
    PreparedEdit bindTo(@Nullable RuleRegistry newRules) {
        rules = newRules;
        return this;
    }

    /** Makes each run start with {@code timeUnits} used, and returns this edit. */
    PreparedEdit chargePreparationTime(int timeUnits) {
        preparationTimeUnits = timeUnits;
        return this;
    }

    void applyRule(WorkingSet workingSet) {
        RuleTimeAccount.getCurrent().setUsedUnits(preparationTimeUnits);
        if (rules != null && !rules.equals(workingSet.rules)) {
            throw new RuleNotReadyException();
        }
        workingSet.payerId = payerId;
        ResourceId ownId = resources.getOwnResourceId();
        if (isUndoStep()) {
            body.accept(workingSet);
            return;
        }
        var pauses = new UndoPauses(workingSet);
        if (ownId.isChunk()) {
            pauses.requireUnpaused(workingSet.getResource(ownId, false));
            body.accept(workingSet);
            pauses.requireUnpausedChanges();
        } else {
            body.accept(workingSet);
            pauses.recordWrites();
        }
        new MachineStops(workingSet).clearReplacedStops();
    }

    boolean isUndoStep() {
        return resources.getOwnResourceId().equals(JournalEntry.RESOURCE_ID);
    }
}
