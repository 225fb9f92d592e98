package dev.wildhearth.worker.machine;

import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** Decides whether a step may run, by its payer's budget and its stores' lag. See journal/design/step-limits.md. */
public final class StepLimiter {
    final StepBudgets budgets;
    final StoreLagMonitor stores;

    public StepLimiter(WorkerContext worker) {
        budgets = new StepBudgets(worker.settings().limits(), worker.loop().getMonotonicNanos());
        stores = new StoreLagMonitor(worker.world(), worker.resourceReader());
    }

    /** Must be called once per tick, before that tick's steps run. */
    public void runTick(long nowNanos, boolean isLogStalled) {
        budgets.refillBuckets(nowNanos);
        stores.sendProbes(isLogStalled);
    }

    public void close() {
        stores.cancelProbes();
    }

    /** See {@link RoundRobinGate#tryAdmit} for {@code source}. */
    boolean tryAdmit(ResourceId chunkId, StepBudgets.Payer payer, @Nullable Object source) {
        return stores.tryAdmit(chunkId, source) && budgets.tryAdmit(payer, source);
    }
}
