package dev.wildhearth.engine;

import dev.wildhearth.api.InterceptorTransaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The transaction that an interceptor receives. */
final class InterceptorContext extends RuleContext implements InterceptorTransaction {
    private final EditOrigin origin;
    private final long machineOwnerId;

    InterceptorContext(WorkingSet workingSet, EditOrigin origin) {
        super(workingSet);
        this.origin = origin;
        machineOwnerId = workingSet.machineOwnerId;
    }

    @Override
    public int getRuleId() {
        return origin.ruleId();
    }

    @Override
    public Optional<Actor> findActor() {
        return Optional.ofNullable(origin.actor());
    }

    @Override
    @Nullable
    Actor findRequestActor() {
        return origin.actor();
    }

    @Override
    public OptionalLong findAuthorId() {
        long authorId = origin.actor() != null ? origin.actor().playerId() : machineOwnerId;
        return authorId == 0 ? OptionalLong.empty() : OptionalLong.of(authorId);
    }

    @Override
    public Optional<BlockPosition> findSourcePosition() {
        return Optional.ofNullable(origin.sourcePosition());
    }
}
