package dev.wildhearth.bench.coordination;

import dev.wildhearth.bench.scenario.ScenarioSource;

/** What a shard and its coordinator must agree on. */
public record RunDefinition(ScenarioSource scenario, int shardCount) {}
