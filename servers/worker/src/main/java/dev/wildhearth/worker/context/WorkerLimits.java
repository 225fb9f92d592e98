package dev.wildhearth.worker.context;

import dev.wildhearth.engine.Quotas;
import dev.wildhearth.runtime.config.Ranges;
import dev.wildhearth.world.Resource;

/**
 * The {@code worker.limits} section of the cluster file; see docs/limits.md.
 *
 * @param editBytes the loaded size of all resources of one edit or machine step
 * @param machineCount the machines that one worker runs
 * @param playerCostPerSecond the sustained cost of one player's edits on one worker, and separately of that player's machines and entities
 * @param areaStepCostPerSecond the KiB that an area's machines without an owner may write, and separately its entities
 * @param areaBlockUpdateCostPerSecond the KiB that an area's block updates may write
 */
public record WorkerLimits(
        long editBytes,
        int machineCount,
        int playerCostPerSecond,
        int areaStepCostPerSecond,
        int areaBlockUpdateCostPerSecond,
        Quotas quotas) {
    /** Holds any three resources, so an edit that removes stored content always fits. */
    public static final long MIN_EDIT_BYTES = 4L * Resource.MAX_CONTENT_BYTES;

    /** Sums of this limit and the cache's size must not overflow. */
    private static final long MAX_EDIT_BYTES = 1L << 60;

    private static final long MAX_DEFAULT_EDIT_BYTES = 64 << 20;
    private static final int HEAP_BYTES_PER_MACHINE = 2048;

    public WorkerLimits {
        Ranges.requireRange("edit_bytes", editBytes, MIN_EDIT_BYTES, MAX_EDIT_BYTES);
        Ranges.requireAtLeast("machine_count", machineCount, 1);
        Ranges.requireAtLeast("player_cost_per_second", playerCostPerSecond, 1);
        Ranges.requireAtLeast("area_step_cost_per_second", areaStepCostPerSecond, 1);
        Ranges.requireAtLeast("area_block_update_cost_per_second", areaBlockUpdateCostPerSecond, 1);
    }

    /** Creates limits with the defaults for areas. */
    public WorkerLimits(long editBytes, int machineCount, int playerCostPerSecond, Quotas quotas) {
        this(editBytes, machineCount, playerCostPerSecond, 2048, 128, quotas);
    }

    public static WorkerLimits createDefaults(long heapBytes) {
        return new WorkerLimits(
                Math.clamp(heapBytes / 16, MIN_EDIT_BYTES, MAX_DEFAULT_EDIT_BYTES),
                Math.clamp(heapBytes / HEAP_BYTES_PER_MACHINE, 1, Integer.MAX_VALUE),
                200,
                Quotas.DEFAULTS);
    }
}
