package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.SessionRule;
import dev.wildhearth.api.SpawnRule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Teleport;
import dev.wildhearth.world.TransientMessage;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one login or logout. Each is an edit of its own, with its own limits, quotas and entry in the audit trail,
 * and all of them commit in one batch. After a rejection, the caller runs them again without the failed one.
 */
public final class SessionEdit {
    /** What one rule has changed. The changes are rolled back until {@link #applyChanges} is called. */
    public record RuleResult(int ruleId, boolean isSpawn, ExecutionResult.Applied applied) {
        /** Applies the changes again. The versions of their resources must include all earlier results. */
        public List<ResourceChange> applyChanges() {
            var changes = new ArrayList<ResourceChange>();
            for (ResourceChange change : applied.changes()) {
                for (Mutation mutation : change.mutations()) {
                    ResourceChange.applyMutation(changes, change.resource(), renumberTeleport(change, mutation));
                }
            }
            return changes;
        }

        /** All rules ran at the same version, and a gateway ignores a second teleport with an equal number. */
        private static Mutation renumberTeleport(ResourceChange change, Mutation mutation) {
            return mutation instanceof Mutation.SetCustomData set && set.key().equals(Teleport.DATA_KEY)
                    ? Teleport.createMutation(
                            change.resource(), Teleport.decodeValue(set.value()).destination())
                    : mutation;
        }
    }

    private final WorldSettings world;
    private final RuleRegistry rules;
    private final Actor actor;
    private final ResourceId recordId;
    private final long completedTeleportNumber;
    private final List<Stage> stages = new ArrayList<>(1);
    private final List<RuleResult> results = new ArrayList<>(1);
    private ResourceSet resources;
    private @Nullable BlockPosition spawnPosition;

    /** The stage that the latest run began last. */
    private int stageIndex;

    /**
     * @param actor at the last known position, or for a new player at the default one
     * @param completedTeleportNumber the teleport that precedes the position of {@code actor}, or 0
     */
    public SessionEdit(Engine engine, Actor actor, long completedTeleportNumber) {
        world = engine.getWorld();
        rules = engine.getRules();
        this.actor = actor;
        recordId = ResourceId.ofPlayer(actor.playerId());
        this.completedTeleportNumber = completedTeleportNumber;
        resources = collectResources();
    }

    public void addSpawnRule() {
        rules.findSpawnRule()
                .ifPresent(spawn -> stages.add(new Stage(spawn.ruleId(), true, actor.permissions(), spawn.rule())));
    }

    public void addLoginRules() {
        addSessionRules(rules.getLoginRules(), actor.permissions());
    }

    public void addLogoutRules() {
        addSessionRules(rules.getLogoutRules(), List.of());
    }

    public boolean isEmpty() {
        return stages.isEmpty();
    }

    /** Returns the id of the first rule, or 0 if there is none. */
    public int getRuleId() {
        return stages.isEmpty() ? 0 : stages.getFirst().ruleId;
    }

    /** Returns the resources that any of the rules has used so far. */
    public ResourceSet getResources() {
        return resources;
    }

    /** Returns the spawn rule's result, once all rules are applied. */
    public Optional<BlockPosition> findSpawnPosition() {
        return Optional.ofNullable(spawnPosition);
    }

    /**
     * Runs each rule on the changes of the earlier ones, and then rolls all changes back. There must be a rule.
     *
     * @return the result of the first rule that was not applied, or else that of the last rule
     */
    public ExecutionResult runRules(Function<PreparedEdit, ExecutionResult> executor) {
        results.clear();
        spawnPosition = null;
        ExecutionResult result = null;
        long encodedBytes = 0;
        for (int index = 0; index < stages.size(); index++) {
            stageIndex = index;
            Stage stage = stages.get(index);
            result = executor.apply(stage.edit);
            resources.addAll(stage.edit.getResources());
            if (!(result instanceof ExecutionResult.Applied applied)) {
                break;
            }
            results.add(new RuleResult(stage.ruleId, stage.isSpawn, applied));
            encodedBytes += stage.getEncodedBytes();
            if (encodedBytes > WorkingSet.MAX_ENCODED_BYTES) {
                result = new ExecutionResult.Rejected(
                        "the rules' edits are too large together: maxEncodedBytes=" + WorkingSet.MAX_ENCODED_BYTES,
                        true);
                break;
            }
        }
        results.reversed().forEach(ruleResult -> ruleResult.applied().changes().forEach(ResourceChange::rollBack));
        return requireNonNull(result);
    }

    /** Returns the results to commit, in order, once all rules are applied. A session rule without a change has none. */
    public List<RuleResult> listResults() {
        return results.stream()
                .filter(result ->
                        result.isSpawn() || !result.applied().changes().isEmpty())
                .toList();
    }

    /** Returns the messages of all rules, once they are applied. */
    public RuleOutput collectOutput() {
        List<TransientMessage> messages = results.stream()
                .flatMap(result -> result.applied().output().messages().stream())
                .toList();
        return new RuleOutput(PlayerRecord.NO_REPLY, messages);
    }

    /** Removes the rule at which the latest run has ended, forgets that rule's resources, and returns its id. */
    public int removeFailedRule() {
        int ruleId = stages.remove(stageIndex).ruleId;
        stageIndex = 0;
        spawnPosition = null;
        resources = collectResources();
        return ruleId;
    }

    private void addSessionRules(List<Registration<SessionRule>> registrations, List<String> permissions) {
        registrations.forEach(registration ->
                stages.add(new Stage(registration.ruleId(), false, permissions, transaction -> {
                    registration.rule().apply(transaction);
                    return transaction.getActor().position();
                })));
    }

    private ResourceSet collectResources() {
        var union = new ResourceSet(world, recordId);
        // The limit applies to each rule.
        union.setMaxSize(Integer.MAX_VALUE);
        stages.forEach(stage -> union.addAll(stage.edit.getResources()));
        return union;
    }

    private final class Stage {
        final int ruleId;
        final boolean isSpawn;
        final PreparedEdit edit;
        private final List<String> permissions;

        /** Returns the player's position after it. */
        private final SpawnRule rule;

        private @Nullable WorkingSet lastWorkingSet;

        Stage(int ruleId, boolean isSpawn, List<String> permissions, SpawnRule rule) {
            this.ruleId = ruleId;
            this.isSpawn = isSpawn;
            this.permissions = permissions;
            this.rule = rule;
            edit = new PreparedEdit(new ResourceSet(world, recordId), actor.playerId(), this::applyRule).bindTo(rules);
        }

        long getEncodedBytes() {
            return requireNonNull(lastWorkingSet).createSavepoint().encodedBytes();
        }

        private void applyRule(WorkingSet workingSet) {
            lastWorkingSet = workingSet;
            var ruleActor = new Actor(actor.playerId(), computePosition(workingSet), permissions);
            var transaction = new ActionContext(workingSet, ruleActor, 0);
            try {
                BlockPosition position = rule.spawnPlayer(transaction);
                if (isSpawn) {
                    transaction.requireInsideWorld(position);
                    spawnPosition = position;
                }
                workingSet.interceptChanges(new EditOrigin(ruleId, ruleActor, null, true));
            } catch (RuleSuspendedException _) {
                // A rejection would skip the rule for good, so the request waits.
                throw new RuleNotReadyException();
            }
        }

        /** The teleport may be that of an earlier rule. */
        private BlockPosition computePosition(WorkingSet workingSet) {
            Teleport teleport = ((PlayerRecord) workingSet.getResource(recordId, false)).findPendingTeleport();
            return !isSpawn && teleport != null && teleport.number() != completedTeleportNumber
                    ? teleport.destination()
                    : findSpawnPosition().orElse(actor.position());
        }
    }
}
