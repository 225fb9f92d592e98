package dev.wildhearth.engine;

import dev.wildhearth.api.SessionRule;
import dev.wildhearth.api.SpawnRule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules of one login or logout, which commit together. After a rejection, the caller runs it again without the failed one. */
public final class SessionEdit {
    /** {@code rule} returns the player's position after it. */
    private record Stage(int ruleId, boolean isSpawn, Actor actor, SpawnRule rule) {}

    private final WorldSettings world;
    private final RuleRegistry rules;
    private final Actor actor;
    private final List<Stage> stages = new ArrayList<>(1);
    private PreparedEdit edit;
    private @Nullable BlockPosition spawnPosition;

    /** The stage that the latest run began last. */
    private int stageIndex;

    /** {@code actor} is at the saved position, or for a new player at the default one. */
    public SessionEdit(Engine engine, Actor actor) {
        world = engine.getWorld();
        rules = engine.getRules();
        this.actor = actor;
        edit = prepareEdit();
    }

    public void addSpawnRule() {
        rules.findSpawnRule().ifPresent(spawn -> stages.add(new Stage(spawn.ruleId(), true, actor, spawn.rule())));
    }

    public void addLoginRules() {
        addSessionRules(rules.getLoginRules(), actor);
    }

    public void addLogoutRules() {
        addSessionRules(rules.getLogoutRules(), new Actor(actor.playerId(), actor.position(), List.of()));
    }

    public boolean isEmpty() {
        return stages.isEmpty();
    }

    public boolean hasSessionRule() {
        return stages.stream().anyMatch(stage -> !stage.isSpawn());
    }

    /** Returns the id of the first rule, or 0 if there is none. */
    public int getRuleId() {
        return stages.isEmpty() ? 0 : stages.getFirst().ruleId();
    }

    public PreparedEdit getEdit() {
        return edit;
    }

    /** Returns the spawn rule's result, once the edit is applied. */
    public Optional<BlockPosition> findSpawnPosition() {
        return Optional.ofNullable(spawnPosition);
    }

    /** Removes the rule at which the latest run has ended, forgets that run's resources, and returns the rule's id. */
    public int removeFailedRule() {
        int ruleId = stages.remove(stageIndex).ruleId();
        stageIndex = 0;
        spawnPosition = null;
        edit = prepareEdit();
        return ruleId;
    }

    private void addSessionRules(List<Registration<SessionRule>> registrations, Actor ruleActor) {
        registrations.forEach(registration ->
                stages.add(new Stage(registration.ruleId(), false, ruleActor, transaction -> {
                    registration.rule().apply(transaction);
                    return transaction.getActor().position();
                })));
    }

    private PreparedEdit prepareEdit() {
        return new PreparedEdit(
                        new ResourceSet(world, ResourceId.ofPlayer(actor.playerId())),
                        actor.playerId(),
                        this::applyRules)
                .bindTo(rules);
    }

    private void applyRules(WorkingSet workingSet) {
        spawnPosition = null;
        for (int index = 0; index < stages.size() && !workingSet.isIncomplete(); index++) {
            stageIndex = index;
            try {
                applyStage(workingSet, stages.get(index));
            } catch (RuleSuspendedException _) {
                // A rejection would skip the rule for good, so the request waits.
                throw new RuleNotReadyException();
            }
        }
    }

    private void applyStage(WorkingSet workingSet, Stage stage) {
        var stageActor = new Actor(
                actor.playerId(),
                findSpawnPosition().orElse(actor.position()),
                stage.actor().permissions());
        var transaction = new ActionContext(workingSet, stageActor, 0);
        BlockPosition position = stage.rule().spawnPlayer(transaction);
        if (stage.isSpawn()) {
            transaction.requireInsideWorld(position);
            spawnPosition = position;
        }
        workingSet.interceptChanges(new EditOrigin(stage.ruleId(), stageActor, null, true));
        // The commit would check this too, but would not show which rule is at fault.
        workingSet.ledger.requireBalance();
    }
}
