package dev.wildhearth.api;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.util.Optional;
import java.util.OptionalLong;

/** The transaction of the edit whose changes an {@link Interceptor} receives. */
public interface InterceptorTransaction extends Transaction {
    /** Returns the id of the rule that started the edit, or 998 for the crossing of an entity. */
    int getRuleId();

    /** Returns the player whose action or first login this is. */
    Optional<Actor> findActor();

    /** Returns the actor's id, or that of the {@linkplain Rule#findOwner machine's owner}. A block rule has no author. */
    OptionalLong findAuthorId();

    /** Returns the position of the machine, block or entity whose rule this is. It is present unless there is an actor. */
    Optional<BlockPosition> findSourcePosition();
}
