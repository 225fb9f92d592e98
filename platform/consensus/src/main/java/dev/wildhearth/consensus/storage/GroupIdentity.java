package dev.wildhearth.consensus.storage;

import dev.wildhearth.runtime.Role;

/** Names one consensus group of one world. Every segment and snapshot file begins with it. */
public record GroupIdentity(long worldInstanceId, Role group) {
    @Override
    public String toString() {
        return "{instance_id: %d, group: %s}".formatted(worldInstanceId, group);
    }
}
