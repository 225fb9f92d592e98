package dev.wildhearth.engine;

import dev.wildhearth.api.SpawnRule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;

/** The edit that runs the spawn rule for one player, and the position that its latest run has selected. */
public final class PlayerSpawn {
    private final Registration<SpawnRule> rule;
    private final Actor actor;
    private final PreparedEdit edit;
    private BlockPosition position;

    PlayerSpawn(WorldSettings world, RuleRegistry rules, Registration<SpawnRule> rule, Actor actor) {
        this.rule = rule;
        this.actor = actor;
        position = actor.position();
        edit = new PreparedEdit(
                        new ResourceSet(world, ResourceId.ofPlayer(actor.playerId())),
                        actor.playerId(),
                        this::applyRule)
                .bindTo(rules);
    }

    public int getRuleId() {
        return rule.ruleId();
    }

    public PreparedEdit getEdit() {
        return edit;
    }

    /** Valid once the edit is applied. */
    public BlockPosition getPosition() {
        return position;
    }

    private void applyRule(WorkingSet workingSet) {
        var transaction = new ActionContext(workingSet, actor, 0);
        try {
            position = rule.rule().spawnPlayer(transaction);
            transaction.requireInsideWorld(position);
            workingSet.interceptChanges(new EditOrigin(rule.ruleId(), actor, null, true));
        } catch (RuleSuspendedException _) {
            // A rejection would skip the rule for good, so the login waits.
            throw new RuleNotReadyException();
        }
    }
}
