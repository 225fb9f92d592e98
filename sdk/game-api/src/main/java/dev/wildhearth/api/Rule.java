package dev.wildhearth.api;

import java.io.IOException;
import java.util.OptionalLong;

/**
 * Game logic for one kind of action or machine. A rule may be started several times for one edit, on any worker, and
 * at most one run takes effect. It must therefore keep no state, act only through its transaction, and never block. Any
 * exception rejects the edit and discards its changes.
 *
 * @param <P> the decoded payload, which must be immutable
 */
public interface Rule<P, T extends Transaction> {
    /** Decodes a player's untrusted payload, or a machine's configuration. */
    P decodePayload(byte[] payload) throws IOException;

    /**
     * Rejects an action that its sender may not make. It runs before {@link #declareResources}, so a rejected edit
     * leases and loads nothing, and its reason reveals nothing about the world. It is not called for a machine.
     */
    default void authorize(P payload, Authorization authorization) {}

    /**
     * Names the resources to load before {@link #apply}. The acting player or the machine's chunk is included already.
     * Using another resource is allowed, but may restart the rule.
     */
    default void declareResources(P payload, ResourceDeclaration resources) {}

    /**
     * Returns the player who owns a machine with this configuration, or 0 for none. The audit trail attributes the
     * machine's steps to that player. If the result is empty, the owner is the player whose quota pays for the machine.
     * It is not called for an action.
     */
    default OptionalLong findOwner(P payload) {
        return OptionalLong.empty();
    }

    void apply(P payload, T transaction);
}
