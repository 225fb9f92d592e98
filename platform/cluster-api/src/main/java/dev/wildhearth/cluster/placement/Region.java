package dev.wildhearth.cluster.placement;

/** The keys from {@code startKey} up to the next region's, and the index of the node that is their home. */
public record Region(long startKey, int nodeIndex) {}
