package dev.wildhearth.launcher;

import com.sun.management.OperatingSystemMXBean;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.os.BackgroundThreads;
import dev.wildhearth.runtime.os.OptimizingCompiler;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** Builds the command that runs a node from this process's class path, sized for sharing a machine. */
record NodeCommandLine(ClusterDirectory directory, JvmSettings settings, Collection<NodeId> machineNodes) {
    private static final String MAIN_CLASS = "dev.wildhearth.cli.node.NodeMain";
    private static final double DEFAULT_MEMORY_FRACTION = 0.75;

    // A heap becomes resident whatever is live in it, and the cores limit the load. See journal/design/restarts.md.
    private static final long BASE_USEFUL_MIB = 8192;
    private static final long USEFUL_MIB_PER_CORE = 1536;
    private static final long MIN_USEFUL_MIB_PER_NODE = 768;

    /** A node's code, metadata and thread stacks. */
    private static final long FIXED_MIB_PER_NODE = 160;
    /** The rest of the remaining memory is for the collector, socket buffers and RocksDB. */
    private static final double HEAP_FRACTION = 0.8;
    /** Workers need nothing beyond their fixed allowance, so many of them leave more of the remainder for heaps. */
    private static final double MANY_WORKERS_HEAP_FRACTION = 0.85;
    /** Heaps get at least this part of the whole budget, since a small cluster does not use its fixed allowance. */
    private static final double MIN_HEAP_FRACTION = 0.55;

    /** Beside many workers, the budget beyond this has its own weights. */
    private static final long SCARCE_BUDGET_MIB = 16 << 10;

    private static final long MIN_HEAP_MIB = 128;

    /** The smallest heap, and what a loaded JVM was measured to need beside it. */
    private static final long MIN_MIB_PER_NODE = MIN_HEAP_MIB + 128;

    /**
     * Bounds a node's garbage, and so the part of its heap that is ever resident, by one to two times this much
     * allocation. Nodes that start together would otherwise also collect together, and delay each other.
     */
    private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(20);

    /** On saturated cores, fewer threads fall behind, and the collector then stops the node for seconds. */
    private static final long HEAP_MIB_PER_COLLECTOR_THREAD = 768;

    /**
     * With this much memory, a collector has time to yield to event loops. One of normal priority takes half of a CPU
     * from a loop that needs more. See journal/design/dense-gateways.md.
     */
    private static final long MIN_MIB_PER_NODE_FOR_SLOW_CYCLES = 1024;

    /** On a more crowded machine, the optimizing compilers would take the processors from the nodes for minutes. */
    private static final int MAX_OPTIMIZED_NODES_PER_CORE = 5;

    /** On a more crowded machine, nodes get {@link #FAST_COMPILATION_OPTIONS}. See journal/design/saturation.md. */
    private static final int MAX_FULLY_OPTIMIZED_NODES_PER_CORE = 2;

    /** On fewer cores, the nodes evict each other from the CPU caches wherever they run. */
    private static final int MIN_PINNING_CORE_COUNT = 4;

    /**
     * These options nearly halve the optimizing compiler's time, and a node that has a fraction of a core gains little
     * from the omitted optimizations. See journal/design/warm-up.md.
     */
    private static final List<String> FAST_COMPILATION_OPTIONS = List.of(
            "-XX:FreqInlineSize=35",
            "-XX:MaxInlineSize=20",
            "-XX:InlineSmallCode=500",
            "-XX:MaxInlineLevel=5",
            "-XX:LoopOptsCount=5",
            "-XX:LoopUnrollLimit=0",
            "-XX:-UseSuperWord",
            "-XX:-PartialPeelLoop",
            "-XX:-LoopUnswitching",
            "-XX:-SplitIfBlocks");

    /** Huge pages raise the collector's regions to 2 MiB, in which an array of 1 to 4 MiB occupies up to twice its size. */
    private static final int MIN_HUGE_PAGE_HEAP_MIB = 512;

    private static final String TUNABLES_VARIABLE = "GLIBC_TUNABLES";

    /**
     * Puts the TLS state of a gateway's connections in huge pages, from glibc 2.35. An arena gets them only for its
     * initial size, which the padding makes its whole size. See journal/design/dense-gateways.md.
     */
    private static final String HUGE_PAGE_TUNABLES = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";

    static NodeCommandLine createForNode(
            ClusterDirectory directory, ClusterConfig config, NodeLocator locator, NodeId nodeId) {
        var machineNodes = new TreeSet<>(config.getNode(nodeId).host().getNodeIds());
        config.getAllNodes().stream()
                .filter(otherId -> locator.isLocal(config.getNode(otherId)))
                .forEach(machineNodes::add);
        return new NodeCommandLine(
                directory, config.getSettings(JvmSettings.SECTION, JvmSettings.DEFAULTS), machineNodes);
    }

    /** Returns the JVM with its built-in options, except the class archive's. */
    List<String> createBuiltInCommand(NodeId nodeId) {
        List<String> command = createServerPrefix(settings.cpuList());
        long heapMib = computeHeapMib(nodeId);
        command.add("-Xmx" + heapMib + "m");
        command.addAll(getCollectorOptions(settings.collector()));
        int collectorThreadCount = Math.clamp(heapMib / HEAP_MIB_PER_COLLECTOR_THREAD, 2, 4);
        // A burst of collector threads delays a gateway's replies, and one thread keeps up wherever it has a core.
        // See journal/design/gateway-memory.md.
        boolean isGateway = nodeId.role() == Role.GATEWAY;
        command.add("-XX:ConcGCThreads=" + (isGateway && !isCrowded() ? 1 : collectorThreadCount));
        if (isGateway || nodeId.role() == Role.LOCK || nodeId.role() == Role.COMMITLOG) {
            // These load no plug-in. Unloading prolongs the stall of their loops in each cycle; see
            // journal/design/node-links.md.
            command.add("-XX:-ClassUnloadingWithConcurrentMark");
        }
        command.add("-XX:ParallelGCThreads=" + collectorThreadCount);
        command.addAll(BackgroundThreads.getJvmOptions());
        if (computeBudgetMib() >= MIN_MIB_PER_NODE_FOR_SLOW_CYCLES * machineNodes.size()) {
            command.add(BackgroundThreads.COLLECTOR_OPTION);
        }
        command.addAll(OptimizingCompiler.JVM_OPTIONS);
        if (nodeId.role() == Role.WORKER) {
            // A worker rejects the edit whose rule has exhausted the heap, and then replaces its own process.
            command.add("-XX:-ExitOnOutOfMemoryError");
        }
        if (shouldCompileFast(nodeId)) {
            command.addAll(FAST_COMPILATION_OPTIONS);
        }
        if (machineNodes.size() > MAX_OPTIMIZED_NODES_PER_CORE * settings.countCores()) {
            command.add("-XX:TieredStopAtLevel=1");
        }
        command.add("-XX:ErrorFile=" + directory.getLogFile(nodeId).resolveSibling(nodeId + "-crash.log"));
        command.add("-Djava.io.tmpdir=" + directory.getTemporaryDirectory(nodeId));
        List<String> overrides = settings.listOptions(nodeId);
        if (settings.collector() == JvmSettings.Collector.SHENANDOAH) {
            command.addAll(createResidentSizeOptions(nodeId, heapMib, overrides));
        }
        return command;
    }

    List<String> createCommand(NodeId nodeId) {
        List<String> command = createBuiltInCommand(nodeId);
        List<String> overrides = settings.listOptions(nodeId);
        if (overrides.stream().noneMatch(option -> option.matches("-(Xshare|XX:AOT|XX:SharedArchiveFile).*"))) {
            command.addAll(ClassArchive.prepareOptions(directory, settings, nodeId));
        }
        command = JvmFlags.removeUnknownFlags(command);
        command.addAll(overrides);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(MAIN_CLASS, directory.root().toString(), nodeId.toString()));
        if (shouldPinEventLoops()) {
            command.add("--pin-event-loops");
        }
        if (shouldAllocateFromHugePages(nodeId)) {
            command.addAll(0, List.of("env", TUNABLES_VARIABLE + "=" + HUGE_PAGE_TUNABLES));
        }
        return command;
    }

    /** Returns the start of the command of a node or of the console. */
    static List<String> createServerPrefix(String cpuList) {
        List<String> command = JavaCommand.createPrefix(cpuList);
        command.addAll(JavaCommand.SHARED_MACHINE_OPTIONS);
        command.addAll(
                List.of("-XX:+UseCompactObjectHeaders", "-XX:+ExitOnOutOfMemoryError", "-XX:ParallelGCThreads=2"));
        return command;
    }

    static boolean isOnPath(String program) {
        return Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv().getOrDefault("PATH", ""))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
    }

    /**
     * The whole heap is mapped at the start, because only then does it get huge pages. The collector reuses the outermost
     * free regions, so the others stay untouched and cost no memory. See journal/design/garbage-collectors.md.
     */
    private List<String> createResidentSizeOptions(NodeId nodeId, long heapMib, List<String> overrides) {
        long rank = machineNodes.stream()
                .filter(otherId -> otherId.compareTo(nodeId) < 0)
                .count();
        Duration interval =
                COLLECTION_INTERVAL.multipliedBy(machineNodes.size() + rank).dividedBy(machineNodes.size());
        String heapSize = overrides.stream()
                .filter(option -> option.startsWith("-Xmx"))
                .map(option -> option.substring("-Xmx".length()))
                .reduce(heapMib + "m", (_, later) -> later);
        return List.of(
                "-Xms" + heapSize,
                "-XX:" + (heapMib >= MIN_HUGE_PAGE_HEAP_MIB ? "+" : "-") + "UseTransparentHugePages",
                "-XX:ShenandoahGuaranteedGCInterval=" + interval.toMillis());
    }

    private boolean shouldAllocateFromHugePages(NodeId nodeId) {
        return nodeId.role() == Role.GATEWAY
                && computeHeapMib(nodeId) >= MIN_HUGE_PAGE_HEAP_MIB
                && System.getenv(TUNABLES_VARIABLE) == null
                && isOnPath("env");
    }

    /** Each worker of a machine compiles the same code, so workers qualify on a less crowded one. */
    private boolean shouldCompileFast(NodeId nodeId) {
        return machineNodes.size() > MAX_FULLY_OPTIMIZED_NODES_PER_CORE * settings.countCores()
                || (nodeId.role() == Role.WORKER && hasManyWorkers() && isCrowded());
    }

    private boolean shouldPinEventLoops() {
        return settings.pinEventLoops() && settings.countCores() >= MIN_PINNING_CORE_COUNT && isCrowded();
    }

    /** Returns whether the nodes have fewer than two cores each. */
    private boolean isCrowded() {
        return 2 * machineNodes.size() > settings.countCores();
    }

    private boolean hasManyWorkers() {
        return machineNodes.stream().filter(node -> node.role() == Role.WORKER).count() > 4;
    }

    private long computeBudgetMib() {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long limitMib = (settings.memoryLimitBytes() > 0 ? settings.memoryLimitBytes() : machineBytes) >> 20;
        if (limitMib < MIN_MIB_PER_NODE * machineNodes.size()) {
            throw new ConfigurationException(
                    "too little memory for this machine's nodes; see jvm.memory_limit_bytes: limit_mib=%d node_count=%d min_mib_per_node=%d"
                            .formatted(limitMib, machineNodes.size(), MIN_MIB_PER_NODE));
        }
        return settings.memoryLimitBytes() > 0
                ? limitMib
                : computeDefaultBudgetMib(limitMib, settings.countCores(), machineNodes.size());
    }

    long computeHeapMib(NodeId nodeId) {
        long budgetMib = computeBudgetMib();
        double totalHeapMib = computeTotalHeapMib(budgetMib);
        double baseHeapMib =
                hasManyWorkers() ? computeTotalHeapMib(Math.min(budgetMib, SCARCE_BUDGET_MIB)) : totalHeapMib;
        double heapMib = baseHeapMib * computeShare(nodeId, this::getMemoryWeight)
                + (totalHeapMib - baseHeapMib) * computeShare(nodeId, NodeCommandLine::getSurplusWeight);
        return Math.clamp((long) heapMib, MIN_HEAP_MIB, getMaxHeapMib(nodeId));
    }

    private double computeTotalHeapMib(long budgetMib) {
        double heapFraction = hasManyWorkers() ? MANY_WORKERS_HEAP_FRACTION : HEAP_FRACTION;
        return Math.max(
                MIN_HEAP_FRACTION * budgetMib, heapFraction * (budgetMib - FIXED_MIB_PER_NODE * machineNodes.size()));
    }

    private double computeShare(NodeId nodeId, ToIntFunction<NodeId> weights) {
        return (double) weights.applyAsInt(nodeId)
                / machineNodes.stream().mapToInt(weights).sum();
    }

    static long computeDefaultBudgetMib(long machineMib, int coreCount, int nodeCount) {
        long usefulMib =
                Math.max(BASE_USEFUL_MIB + USEFUL_MIB_PER_CORE * coreCount, MIN_USEFUL_MIB_PER_NODE * nodeCount);
        return Math.min((long) (DEFAULT_MEMORY_FRACTION * machineMib), usefulMib);
    }

    /** Beside many workers memory is scarce, so the weights follow the live data. See journal/bugs/hang-7.md. */
    private int getMemoryWeight(NodeId nodeId) {
        if (!hasManyWorkers()) {
            return getMaxHeapMib(nodeId);
        }
        return switch (nodeId.role()) {
            case LOCK, ADMIN -> 7;
            case COMMITLOG -> 18;
            case WORKER -> 12;
            case GATEWAY -> 32;
            case CHUNKSTORE -> 58;
        };
    }

    /** More memory is for more players, whose state is on the gateways. See journal/design/entity-gateways.md. */
    private static int getSurplusWeight(NodeId nodeId) {
        return switch (nodeId.role()) {
            case LOCK, ADMIN -> 5;
            case COMMITLOG -> 18;
            case WORKER -> 12;
            case GATEWAY -> 48;
            case CHUNKSTORE -> 40;
        };
    }

    private int getMaxHeapMib(NodeId nodeId) {
        return switch (nodeId.role()) {
            case LOCK, ADMIN -> 1024;
            case WORKER -> hasManyWorkers() ? 1024 : 2048;
            case COMMITLOG -> 2048;
            case CHUNKSTORE, GATEWAY -> 4096;
        };
    }

    static List<String> getCollectorOptions(JvmSettings.Collector collector) {
        return switch (collector) {
            case G1 -> List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10");
            case ZGC -> List.of("-XX:+UseZGC");
            case SHENANDOAH -> JavaCommand.SHENANDOAH_OPTIONS;
            case PARALLEL -> List.of("-XX:+UseParallelGC");
            case SERIAL -> List.of("-XX:+UseSerialGC");
        };
    }
}
