package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.Region;
import java.util.List;

/** The regions of workers and gateways. They are replicated together, and replaced as a whole. */
public record Regions(List<Region> workerRegions, GatewayPlan gatewayPlan) {
    public static final Regions EMPTY = new Regions(List.of(), GatewayPlan.EMPTY);
}
