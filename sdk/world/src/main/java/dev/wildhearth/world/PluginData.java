package dev.wildhearth.world;

import java.util.List;

/** The stored values of one resource that plug-ins' erase rules would remove or replace for a player. */
public record PluginData(ResourceId resourceId, List<Mutation> values) {}
