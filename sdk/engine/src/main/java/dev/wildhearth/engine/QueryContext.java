package dev.wildhearth.engine;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.QueryTransaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;

/** The transaction that a query's rule receives. */
final class QueryContext extends RuleContext implements QueryTransaction {
    private final Actor actor;

    QueryContext(WorkingSet workingSet, Actor actor) {
        super(workingSet);
        this.actor = actor;
    }

    static void requireReadOnly(WorkingSet workingSet) {
        if (workingSet.hasChanges() || !workingSet.output.messages().isEmpty()) {
            throw createWriteFault();
        }
    }

    @Override
    public Actor getActor() {
        return actor;
    }

    @Override
    Actor findRequestActor() {
        return actor;
    }

    @Override
    public void setReply(byte[] payload) {
        setReply(payload, RuleOutput.MAX_QUERY_REPLY_BYTES);
    }

    @Override
    public ItemStack createUniqueItem(int itemType) {
        throw createWriteFault();
    }

    @Override
    public Entity spawnEntity(int type, EntityPosition position, long ownerId) {
        throw createWriteFault();
    }

    private static RuleFaultException createWriteFault() {
        return new RuleFaultException("a query can neither change the world nor send a message");
    }
}
