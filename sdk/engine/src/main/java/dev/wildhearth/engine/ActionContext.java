package dev.wildhearth.engine;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.world.Actor;

/** The transaction that an action's rule receives. */
final class ActionContext extends RuleContext implements ActionTransaction {
    private final Actor actor;
    private final long sequenceNumber;

    ActionContext(WorkingSet workingSet, Actor actor, long sequenceNumber) {
        super(workingSet);
        this.actor = actor;
        this.sequenceNumber = sequenceNumber;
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
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    @Override
    public void setReply(byte[] payload) {
        setReply(payload, RuleOutput.MAX_ACTION_REPLY_BYTES);
    }
}
