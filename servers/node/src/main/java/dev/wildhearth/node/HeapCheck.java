package dev.wildhearth.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.wildhearth.launcher.NodeHeap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.config.ReloadingValue;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** Refuses the settings of {@code config} that do not fit the heap of {@code nodeId}. */
public record HeapCheck(ClusterConfig config, NodeId nodeId) {
    /**
     * Warns of a changed cluster file with which {@code nodeId} could not start. The running node still uses that file,
     * since it may list new nodes. {@link ServerFactory} checks the initial version against the actual heap.
     */
    static void addWarningSource(ClusterDirectory directory, FileMonitor monitor, NodeId nodeId) {
        var isInitialLoad = new AtomicBoolean(true);
        ReloadingValue<List<String>> warnings = monitor.watchFiles(
                List.of(directory.getConfigFile()),
                () -> isInitialLoad.getAndSet(false)
                        ? List.of()
                        : new HeapCheck(directory.loadConfig(), nodeId).listRestartProblems(directory));
        monitor.addWarningSource(warnings::getLoadedValue);
    }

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

    private List<String> listRestartProblems(ClusterDirectory directory) {
        try {
            requireFitAfterRestart(directory);
            return List.of();
        } catch (ConfigurationException e) {
            return List.of("the node cannot start again with the changed cluster file: " + e.getMessage());
        }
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
