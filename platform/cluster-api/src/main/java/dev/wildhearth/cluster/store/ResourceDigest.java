package dev.wildhearth.cluster.store;

import dev.wildhearth.world.ResourceId;

/** A hash of one resource's logical content: its version, effective blocks, containers, machines and custom data. */
public record ResourceDigest(ResourceId resourceId, long version, long hash) {}
