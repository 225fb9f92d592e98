package dev.wildhearth.bench.layout;

import java.util.List;

/** One copy of a region. */
public record RegionInstance(String regionName, Rectangle bounds, List<ContainerSite> containers) {}
