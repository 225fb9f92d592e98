package dev.wildhearth.gateway.presence;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * Each gateway subscribes at every other one to the areas that its players see. The subscriber mirrors what it is sent,
 * and forgets it when the connection closes. Nothing here is durable.
 */
final class PresenceProtocol {
    static final Protocol<InterestChange, LocationChanges> PROTOCOL =
            Protocol.of("presence", 2, InterestChange.class, LocationChanges.class, Role.GATEWAY);

    /** Changes the subscribed areas, which are given by their Morton codes. */
    record InterestChange(long[] addedAreas, long[] removedAreas) {}

    /** The publisher's players that moved within or into subscribed areas, and those that are no longer in any. */
    record LocationChanges(List<PlayerLocation> locations, long[] removedPlayerIds) {}

    private PresenceProtocol() {}
}
