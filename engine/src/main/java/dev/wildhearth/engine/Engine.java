package dev.wildhearth.engine;

import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs game rules, and turns every way in which one can fail into a rejection that changes nothing. */
public final class Engine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Engine.class);
    /** Reasons are stored in the player record. */
    private static final int MAX_REASON_LENGTH = 160;

    private final RuleRegistry rules;
    private final WorldSettings world;
    /** A faulty rule can fail for every edit, so each failure site is logged once. */
    private final Set<List<StackTraceElement>> loggedFailureSites = new HashSet<>();

    public Engine(RuleRegistry rules, WorldSettings world) {
        this.rules = rules;
        this.world = world;
    }

    public PreparedEdit prepareAction(Actor actor, long sequenceNumber, int actionId, byte[] payload) {
        return prepareEdit(
                ResourceId.ofPlayer(actor.playerId()),
                resources -> bindRule(
                        rules.getAction(actionId),
                        payload,
                        resources,
                        workingSet -> new ActionContext(workingSet, actor, sequenceNumber)));
    }

    public PreparedEdit prepareMachineStep(BlockPosition position, Machine machine, long tick) {
        return prepareEdit(
                position.getChunkId(),
                resources -> bindRule(
                        rules.getMachine(machine.ruleId()),
                        machine.configuration().clone(),
                        resources,
                        workingSet -> new MachineContext(workingSet, position, tick)));
    }

    /** Returns an edit that needs {@code resourceId} and runs no rule. */
    public PreparedEdit prepareEmptyEdit(ResourceId resourceId) {
        return prepareEdit(resourceId, _ -> _ -> {});
    }

    public ExecutionResult executeEdit(PreparedEdit edit, Environment environment) {
        var workingSet = new WorkingSet(world, edit.getResources(), environment);
        Throwable failure = null;
        try {
            edit.applyRule(workingSet);
            if (!workingSet.isIncomplete()) {
                return new ExecutionResult.Applied(workingSet.commit());
            }
        } catch (Throwable e) {
            failure = e;
        }
        workingSet.rollBack();
        // A rule that catches the signal for a missing resource is restarted all the same.
        return failure == null || workingSet.isIncomplete()
                ? new ExecutionResult.Incomplete()
                : new ExecutionResult.Rejected(describeFailure(failure));
    }

    private PreparedEdit prepareEdit(ResourceId ownResourceId, Function<ResourceSet, Consumer<WorkingSet>> ruleBinder) {
        try {
            var resources = new ResourceSet(world, ownResourceId);
            return new PreparedEdit(resources, ruleBinder.apply(resources));
        } catch (Throwable e) {
            String reason = describeFailure(e);
            return new PreparedEdit(new ResourceSet(world, ownResourceId), _ -> {
                throw new RejectionException(reason);
            });
        }
    }

    private static <P, T extends Transaction> Consumer<WorkingSet> bindRule(
            Rule<P, T> rule, byte[] encodedPayload, ResourceSet resources, Function<WorkingSet, T> transactionFactory) {
        try {
            P payload = rule.decodePayload(encodedPayload);
            rule.declareResources(payload, resources);
            return workingSet -> rule.apply(payload, transactionFactory.apply(workingSet));
        } catch (IOException | DecodingException e) {
            throw new RejectionException("malformed payload: " + e.getMessage());
        }
    }

    private String describeFailure(Throwable failure) {
        boolean isExpected = failure instanceof RejectionException || failure instanceof IllegalArgumentException;
        if (!isExpected
                && loggedFailureSites.add(
                        Arrays.stream(failure.getStackTrace()).limit(4).toList())) {
            LOGGER.warn("game rule failed; further failures at this site are not logged", failure);
        }
        String reason = isExpected
                ? String.valueOf(failure.getMessage())
                : "rule failed: exception=" + failure.getClass().getSimpleName();
        return reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    }
}
