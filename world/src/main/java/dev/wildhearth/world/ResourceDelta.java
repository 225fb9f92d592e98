package dev.wildhearth.world;

import dev.wildhearth.codec.Codec;
import java.util.List;

/**
 * One edit's change to one resource.
 *
 * @param version the resource's version after the change, which is one more than before
 * @param token the lease under which the change was made
 */
public record ResourceDelta(
        ResourceId resourceId, long version, FencingToken token, Cause cause, List<Mutation> mutations) {
    public static final Codec<ResourceDelta> CODEC = new DeltaCodec();

    /**
     * Identifies the edit, for the audit trail. All deltas of an edit have the same cause and log position.
     *
     * @param playerId the sender, or 0 for a machine step
     * @param sequenceNumber the player's, or 0 for a login or logout; for a machine step, unique at its log position
     * @param ruleId the action or machine rule, or 0 for a login or logout
     * @param deltaCount number of resources that the edit changed
     */
    public record Cause(long playerId, long sequenceNumber, int ruleId, int deltaCount) {}
}
