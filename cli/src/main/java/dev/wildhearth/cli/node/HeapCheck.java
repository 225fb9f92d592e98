package dev.wildhearth.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.wildhearth.launcher.NodeHeap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HeapBudget;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Refuses the settings of {@code config} that do not fit the heap of {@code nodeId}. */
public record HeapCheck(ClusterConfig config, NodeId nodeId) {
    /** Uses the heap that the node would get at its next start, since {@code config} may change that too. */
    public void requireFitAfterRestart(ClusterDirectory directory) {
        if (!config.getAllNodes().contains(nodeId)) {
            // A removed node has no next start.
            return;
        }
        long heapBytes = NodeHeap.computeHeapBytes(directory, config, nodeId);
        requireFit(ClusterSettings.bindSections(config), () -> heapBytes);
    }

    /** Uses this JVM's option, because {@link Runtime#maxMemory} is less by an amount that depends on the collector. */
    void requireFitInProcess(ClusterSettings settings) {
        requireFit(
                settings,
                () -> Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("MaxHeapSize")
                        .getValue()));
    }

    /** The retained records count twice, since the last snapshot may hold as many truncated ones. */
    private void requireFit(ClusterSettings settings, LongSupplier heapBytes) {
        switch (nodeId.role()) {
            case COMMITLOG ->
                requireFieldFit(
                        "commitlog.retention_budget_bytes", settings.commitlog().retentionBudgetBytes(), 35, heapBytes);
            case CHUNKSTORE ->
                requireFieldFit("chunkstore.cache_bytes", settings.chunkstore().cacheBytes(), 70, heapBytes);
            case WORKER ->
                requireFieldFit("worker.cache_bytes", settings.worker().cacheBytes(), 70, heapBytes);
            case GATEWAY ->
                requireFieldFit(
                        "gateway.views.cache_bytes", settings.gateway().views().cacheBytes(), 70, heapBytes);
            case LOCK, ADMIN -> {}
        }
    }

    /** An omitted field always fits, because the node derives its default from its own heap. */
    private void requireFieldFit(String field, long byteCount, int maxHeapPercent, LongSupplier heapBytes) {
        if (config.hasField(field)) {
            HeapBudget.requireFit(field, byteCount, maxHeapPercent, heapBytes.getAsLong());
        }
    }
}
