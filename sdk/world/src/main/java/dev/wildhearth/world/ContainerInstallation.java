package dev.wildhearth.world;

/** The edit that created the container at {@code blockIndex}: the chunk's version after it, and its player. */
public record ContainerInstallation(int blockIndex, long version, long playerId) {}
