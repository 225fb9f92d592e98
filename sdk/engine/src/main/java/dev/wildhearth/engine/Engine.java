package dev.wildhearth.engine;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Preconditions.ExpectedBlock;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoStep;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs game rules, and turns every way in which one can fail into a rejection that changes nothing. Only an {@link
 * OutOfMemoryError} reaches the caller, because it need not be the rule's fault.
 */
public final class Engine {
    /** Limit on the transaction operations of one run. It ends a rule that loops without terminating. */
    public static final int MAX_ACCESS_COUNT = 2_000_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(Engine.class);
    /** Reasons are stored in the player record. */
    private static final int MAX_REASON_LENGTH = 160;

    private RuleRegistry rules;
    private final WorldSettings world;
    private final Quotas quotas;
    /** A faulty rule can fail for every edit, so each failure site is logged once. */
    private final Set<List<StackTraceElement>> loggedFailureSites = new HashSet<>();

    public Engine(RuleRegistry rules, WorldSettings world, Quotas quotas) {
        this.rules = rules;
        this.world = world;
        this.quotas = quotas;
    }

    /** An edit that was prepared before this call ends with {@link ExecutionResult.Deferred}. */
    public void replaceRules(RuleRegistry newRules) {
        rules = newRules;
    }

    public WorldSettings getWorld() {
        return world;
    }

    public RuleRegistry getRules() {
        return rules;
    }

    public GameContent getContent() {
        return rules.getContent();
    }

    /** Prepares an action that expects no blocks. */
    public PreparedEdit prepareAction(
            Actor actor, long sequenceNumber, int actionId, byte[] payload, boolean isIsolated) {
        return prepareAction(actor, sequenceNumber, actionId, payload, List.of(), isIsolated);
    }

    /**
     * Decodes and authorizes an action. If either fails, the edit needs only the player record, and is rejected.
     *
     * @param expectedBlocks the edit is rejected before its rule is applied, unless the world has these
     * @param isIsolated whether the edit may have blocked another worker; see {@link IsolatableRule}
     */
    public PreparedEdit prepareAction(
            Actor actor,
            long sequenceNumber,
            int actionId,
            byte[] payload,
            List<ExpectedBlock> expectedBlocks,
            boolean isIsolated) {
        return prepareEdit(
                ResourceId.ofPlayer(actor.playerId()),
                actor.hasPermission(Actor.ADMIN_PERMISSION) ? QuotaLedger.NO_PAYER : actor.playerId(),
                resources -> {
                    Consumer<WorkingSet> action = bindRule(
                            rules.getAction(actionId),
                            _ -> RuleCaller.ofRequest(actor),
                            isIsolated,
                            payload,
                            () -> actor,
                            resources,
                            workingSet -> new ActionContext(workingSet, actor, sequenceNumber));
                    Consumer<WorkingSet> rule = addInterceptors(action, actionId, actor, null, isIsolated);
                    if (expectedBlocks.isEmpty()) {
                        return rule;
                    }
                    var expectation = new ExpectedBlocks(expectedBlocks);
                    expectation.declareResources(() -> actor, resources);
                    return workingSet -> {
                        expectation.requireMatch(new ActionContext(workingSet, actor, sequenceNumber));
                        rule.accept(workingSet);
                    };
                });
    }

    public PreparedEdit prepareMachineStep(BlockPosition position, Machine machine, long tick, boolean isIsolated) {
        return prepareEdit(
                position.getChunkId(),
                QuotaLedger.NO_PAYER,
                resources -> addInterceptors(
                        bindRule(
                                rules.getMachine(machine.ruleId()),
                                ownerId -> RuleCaller.ofStep(ownerId, position),
                                isIsolated,
                                machine.configuration().clone(),
                                null,
                                resources,
                                workingSet -> new MachineContext(workingSet, position, tick)),
                        machine.ruleId(),
                        null,
                        position,
                        isIsolated));
    }

    /** The terrain of {@code chunk} must be loaded. */
    public BlockUpdate prepareBlockUpdate(Chunk chunk, int blockIndex) {
        return new BlockUpdate(world, rules, chunk, blockIndex);
    }

    /** Returns an edit that runs no game rule or interceptor, and that no quota refuses. */
    public PreparedEdit prepareUndoStep(UndoStep step) {
        var rule = new UndoRule(step);
        return prepareEdit(JournalEntry.RESOURCE_ID, QuotaLedger.NO_PAYER, resources -> {
            rule.declareResources(resources);
            return rule::applyStep;
        });
    }

    /** Decodes and authorizes a query. Its result has no changes, and it uses only the resources that it asks for. */
    public PreparedEdit prepareQuery(Actor actor, int queryId, byte[] payload, boolean isIsolated) {
        return prepareEdit(
                ResourceId.ofPlayer(actor.playerId()),
                QuotaLedger.NO_PAYER,
                resources -> bindRule(
                                rules.getQuery(queryId),
                                _ -> RuleCaller.ofRequest(actor),
                                isIsolated,
                                payload,
                                () -> actor,
                                resources,
                                workingSet -> new QueryContext(workingSet, actor))
                        .andThen(QueryContext::requireReadOnly));
    }

    /** Returns an edit that needs {@code resourceId} and runs no rule. */
    public PreparedEdit prepareEmptyEdit(ResourceId resourceId) {
        return prepareEdit(resourceId, QuotaLedger.NO_PAYER, _ -> _ -> {});
    }

    /** Returns the resources of an edit that runs no rule, and needs two records with their custom data. */
    public ResourceSet declareRecords(ResourceId ownId, ResourceId otherId) {
        var resources = new ResourceSet(world, ownId);
        resources.addResource(otherId, false);
        resources.addCustomData();
        return resources;
    }

    public ExecutionResult executeEdit(PreparedEdit edit, Environment environment) {
        var workingSet = new WorkingSet(world, rules, quotas, edit.getResources(), environment);
        Throwable failure = null;
        try {
            edit.applyRule(workingSet);
            if (!workingSet.isIncomplete()) {
                if (rules.hasBlockRules() && workingSet.notifiesBlocks) {
                    new BlockEvents(workingSet).notifyBlocks();
                }
                // An undo step settles each installation as it restores it.
                if (!edit.isUndoStep()) {
                    new QuotaLedger(quotas, workingSet, edit.getPayerId()).settleInstallations();
                }
                if (workingSet.hasEntityAccess()) {
                    new QuotaLedger(quotas, workingSet, edit.getPayerId()).settleEntities(!edit.isUndoStep());
                    workingSet.getEntities().getVersioner().addVersions(edit.isUndoStep() ? 0 : 1);
                }
                return workingSet.commit();
            }
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            failure = e;
        }
        workingSet.rollBack();
        if (failure instanceof RuleNotReadyException) {
            return new ExecutionResult.Deferred();
        }
        // A rule that catches the signal for a missing resource is restarted all the same.
        return failure == null || workingSet.isIncomplete()
                ? new ExecutionResult.Incomplete()
                : describeFailure(failure);
    }

    /**
     * Runs the rule on the resources that are available, and discards its changes. This finds out whether a rule that
     * checks its player only in {@link Rule#apply} gets past those checks.
     *
     * @return whether the rule stopped at an unavailable resource other than the player's record
     */
    public boolean needsOtherResources(PreparedEdit edit, Environment environment) {
        var workingSet = new WorkingSet(world, rules, quotas, edit.getResources(), environment);
        try {
            edit.applyRule(workingSet);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable _) {
            // The run that follows reports the failure, unless the state has changed by then.
        }
        workingSet.rollBack();
        return workingSet.isIncomplete()
                && !edit.getResources().getOwnResourceId().equals(workingSet.getMissingResourceId());
    }

    PreparedEdit prepareEdit(
            ResourceId ownResourceId, long payerId, Function<ResourceSet, Consumer<WorkingSet>> ruleBinder) {
        try {
            var resources = new ResourceSet(world, ownResourceId);
            RuleTimeAccount account = RuleTimeAccount.getCurrent();
            account.setUsedUnits(0);
            return new PreparedEdit(resources, payerId, ruleBinder.apply(resources))
                    .bindTo(rules)
                    .chargePreparationTime(account.getUsedUnits());
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            RuntimeException failure = e instanceof RuleNotReadyException notReady ? notReady : convertFailure(e);
            return new PreparedEdit(new ResourceSet(world, ownResourceId), payerId, _ -> {
                        throw failure;
                    })
                    .bindTo(rules);
        }
    }

    private Consumer<WorkingSet> addInterceptors(
            Consumer<WorkingSet> rule,
            int ruleId,
            @Nullable Actor actor,
            @Nullable BlockPosition sourcePosition,
            boolean isIsolated) {
        if (rules.getInterceptors().isEmpty()) {
            return rule;
        }
        var origin = new EditOrigin(ruleId, actor, sourcePosition, isIsolated);
        return rule.andThen(workingSet -> workingSet.interceptChanges(origin));
    }

    private RejectionException convertFailure(Throwable failure) {
        ExecutionResult.Rejected rejection = describeFailure(failure);
        return rejection.isFault()
                ? new RuleFaultException(rejection.reason())
                : new RejectionException(rejection.reason());
    }

    private static <P, T extends Transaction> Rule<P, T> selectForm(
            Rule<P, T> rule, RuleCaller caller, boolean isIsolated) {
        return rule instanceof IsolatableRule<P, T> isolatable ? isolatable.bindCaller(caller, isIsolated) : rule;
    }

    private static <P, T extends Transaction> Consumer<WorkingSet> bindRule(
            Rule<P, T> unboundRule,
            LongFunction<RuleCaller> callerByOwner,
            boolean isIsolated,
            byte[] encodedPayload,
            @Nullable Authorization authorization,
            ResourceSet resources,
            Function<WorkingSet, T> transactionFactory) {
        Rule<P, T> rule = selectForm(unboundRule, callerByOwner.apply(0), isIsolated);
        try {
            P payload = rule.decodePayload(encodedPayload);
            if (authorization != null) {
                rule.authorize(payload, authorization);
            }
            rule.declareResources(payload, resources);
            if (authorization != null) {
                return workingSet -> rule.apply(payload, transactionFactory.apply(workingSet));
            }
            OptionalLong ownerId = rule.findOwner(payload);
            return workingSet -> {
                T transaction = transactionFactory.apply(workingSet);
                BlockPosition position = ((MachineTransaction) transaction).getMachinePosition();
                workingSet.machineOwnerId = ownerId.orElseGet(() -> QuotaLedger.findMachinePayer(workingSet, position));
                if (workingSet.machineOwnerId != 0
                        && workingSet.environment.isOwnerSuspended(workingSet.machineOwnerId)) {
                    throw new RuleNotReadyException();
                }
                var stops = new MachineStops(workingSet);
                stops.requireRunning(position);
                selectForm(unboundRule, callerByOwner.apply(workingSet.machineOwnerId), isIsolated)
                        .apply(payload, transaction);
                stops.recordPosition(position);
            };
        } catch (IOException | DecodingException e) {
            throw new RuleFaultException("malformed payload: " + e.getMessage());
        }
    }

    private ExecutionResult.Rejected describeFailure(Throwable failure) {
        try {
            return createRejection(failure);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable _) {
            // A plug-in's exception can override getMessage, getCause and getStackTrace.
            return new ExecutionResult.Rejected("rule failed: its exception cannot be read", true);
        }
    }

    private ExecutionResult.Rejected createRejection(Throwable failure) {
        boolean isExpected = failure instanceof RejectionException || failure instanceof IllegalArgumentException;
        if (!isExpected
                && loggedFailureSites.add(
                        Arrays.stream(failure.getStackTrace()).limit(4).toList())) {
            LOGGER.warn("game rule failed; further failures at this site are not logged", failure);
        }
        String reason = isExpected
                ? String.valueOf(failure.getMessage())
                : "rule failed: exception=" + failure.getClass().getSimpleName();
        return new ExecutionResult.Rejected(
                reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)),
                !isExpected || failure instanceof RuleFaultException);
    }
}
