package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.OperatingSystemMXBean;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The heap sizes that docs/configuration.md specifies under {@code jvm.memory_limit_bytes}. */
class NodeCommandLineTest {
    /** The weights are 2, 4, 8, 8 and 4, which add up to 26. */
    private static final List<NodeId> ONE_NODE_PER_ROLE = Stream.of(
                    Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.GATEWAY, Role.WORKER)
            .map(role -> new NodeId(role, 0))
            .toList();

    private final ClusterDirectory directory;

    NodeCommandLineTest(@TempDir Path rootDirectory) {
        directory = new ClusterDirectory(rootDirectory);
    }

    @Test
    void dividesEightyPercentOfRemainderByWeight() {
        // 80% of (4,050 - 5 * 160) is 2,600.
        assertThat(computeHeapsMib(4050, ONE_NODE_PER_ROLE)).containsExactly(200, 400, 800, 800, 400);
    }

    @Test
    void dividesAtLeastFiftyFivePercentOfBudget() {
        // 55% of 2,000 is 1,100, and 80% of (2,000 - 5 * 160) is only 960.
        assertThat(computeHeapsMib(2000, createNodeIds(Role.GATEWAY, 5))).containsOnly(220);
    }

    @Test
    void halvesWorkerWeightAboveFourWorkers() {
        assertThat(computeHeapsMib(100_000, createNodeIds(Role.WORKER, 4))).containsOnly(2048);
        assertThat(computeHeapsMib(100_000, createNodeIds(Role.WORKER, 5))).containsOnly(1024);
    }

    @Test
    void dividesMemoryByLiveDataAboveFourWorkers() {
        List<NodeId> nodeIds = Stream.concat(ONE_NODE_PER_ROLE.stream(), createNodeIds(Role.WORKER, 7).stream())
                .distinct()
                .toList();

        // 85% of (6,443 - 11 * 160) is 3,980, and the weights add up to 199.
        assertThat(computeHeapsMib(6443, nodeIds)).startsWith(140, 360, 1160, 640, 240);
    }

    @Test
    void givesGatewaysLargestPartOfBudgetBeyondSixteenGibibytes() {
        List<NodeId> nodeIds = Stream.concat(ONE_NODE_PER_ROLE.stream(), createNodeIds(Role.WORKER, 7).stream())
                .distinct()
                .toList();

        // 85% of a further 1,147 MiB is 975, and the weights of that part add up to 195.
        assertThat(computeHeapsMib(16_384, nodeIds)).startsWith(437, 1124, 3622, 1998, 749);
        assertThat(computeHeapsMib(16_384 + 1147, nodeIds)).startsWith(462, 1214, 3822, 2238, 809);
    }

    @Test
    void limitsHeapTo512MibPerUnitOfWeight() {
        assertThat(computeHeapsMib(100_000, ONE_NODE_PER_ROLE)).containsExactly(1024, 2048, 4096, 4096, 2048);
    }

    @Test
    void givesEachNodeAtLeast128Mib() {
        // 55% of 1,560 is 33 per unit of weight.
        assertThat(computeHeapsMib(1560, ONE_NODE_PER_ROLE)).containsExactly(128, 132, 264, 264, 132);
    }

    @Test
    void refusesBudgetBelow256MibPerNode() {
        assertThatThrownBy(() -> computeHeapsMib(1279, ONE_NODE_PER_ROLE))
                .hasMessageContaining("limit_mib=1279 node_count=5 min_mib_per_node=256");
    }

    @Test
    void defaultBudgetIsAtMostThreeQuartersOfMachineMemory() {
        long machineMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        // With about 768 MiB per gateway, no other bound applies on any machine.
        List<NodeId> nodeIds = createNodeIds(Role.GATEWAY, Math.toIntExact(Math.ceilDiv(machineMib, 768)));
        int expectedMib = computeHeapsMib(machineMib * 3 / 4, nodeIds).getFirst();

        assertThat(computeHeapsMib(0, nodeIds).getFirst()).isBetween(expectedMib, expectedMib + 1);
    }

    @Test
    void defaultBudgetFollowsCoreCount() {
        assertThat(NodeCommandLine.computeDefaultBudgetMib(128 << 10, 16, 25)).isEqualTo(32 << 10);
        assertThat(NodeCommandLine.computeDefaultBudgetMib(128 << 10, 16, 80)).isEqualTo(60 << 10);
        assertThat(NodeCommandLine.computeDefaultBudgetMib(8 << 10, 2, 1)).isEqualTo(6 << 10);
    }

    @Test
    void givesEachNodeItsOwnCollectionInterval() {
        var commandLine = new NodeCommandLine(directory, JvmSettings.DEFAULTS, ONE_NODE_PER_ROLE);

        assertThat(ONE_NODE_PER_ROLE)
                .flatMap(commandLine::createCommand)
                .filteredOn(option -> option.startsWith("-XX:ShenandoahGuaranteedGCInterval="))
                .map(option -> Integer.valueOf(option.replaceAll("\\D", "")))
                .containsExactlyInAnyOrder(20_000, 24_000, 28_000, 32_000, 36_000);
    }

    @Test
    void givesGatewayOneCollectorThreadUnlessNodesShareCores() {
        var settings = new JvmSettings(100L << 30, "0-3", JvmSettings.Collector.SHENANDOAH, true, Map.of());
        var gatewayId = new NodeId(Role.GATEWAY, 0);

        assertThat(Stream.of(List.of(gatewayId), ONE_NODE_PER_ROLE))
                .map(nodeIds -> new NodeCommandLine(directory, settings, nodeIds)
                        .createCommand(gatewayId).stream()
                                .filter(option -> option.startsWith("-XX:ConcGCThreads="))
                                .toList()
                                .getLast())
                .containsExactly("-XX:ConcGCThreads=1", "-XX:ConcGCThreads=4");
    }

    @Test
    @DisabledIfEnvironmentVariable(named = "GLIBC_TUNABLES", matches = ".*")
    void givesHugePagesToNativeMemoryOfLargeGatewayOnly() {
        assertThat(Stream.of(2000, 4050))
                .map(budgetMib ->
                        new JvmSettings((long) budgetMib << 20, "", JvmSettings.Collector.SHENANDOAH, true, Map.of()))
                .map(settings -> new NodeCommandLine(directory, settings, ONE_NODE_PER_ROLE))
                .map(commandLine -> ONE_NODE_PER_ROLE.stream()
                        .filter(nodeId ->
                                commandLine.createCommand(nodeId).get(1).contains("malloc.hugetlb=1"))
                        .map(NodeId::role)
                        .toList())
                .containsExactly(List.of(), List.of(Role.GATEWAY));
    }

    @Test
    void lowersCollectorPriorityFromOneGibPerNode() {
        assertThat(Stream.of(5119, 5120))
                .map(budgetMib ->
                        new JvmSettings((long) budgetMib << 20, "", JvmSettings.Collector.SHENANDOAH, true, Map.of()))
                .map(settings -> new NodeCommandLine(directory, settings, ONE_NODE_PER_ROLE)
                        .createCommand(ONE_NODE_PER_ROLE.getFirst())
                        .contains("-XX:JavaPriority9_To_OSPriority=5"))
                .containsExactly(false, true);
    }

    @Test
    void reducesInliningForMoreThanFourWorkersOnCrowdedMachine() {
        assertThat(findInliningOption("0-7", createNodeIds(Role.WORKER, 5))).isEqualTo("-XX:FreqInlineSize=35");
        assertThat(findInliningOption("0-3", createNodeIds(Role.WORKER, 4))).isEqualTo("-XX:FreqInlineSize=100");
        assertThat(findInliningOption("0-9", createNodeIds(Role.WORKER, 5))).isEqualTo("-XX:FreqInlineSize=100");
        assertThat(findInliningOption("0-7", createNodeIds(Role.GATEWAY, 5))).isEqualTo("-XX:FreqInlineSize=100");
    }

    @Test
    void reducesInliningInEveryRoleAboveTwoNodesPerCore() {
        assertThat(findInliningOption("0-3", createNodeIds(Role.GATEWAY, 9))).isEqualTo("-XX:FreqInlineSize=35");
        assertThat(findInliningOption("0-3", createNodeIds(Role.GATEWAY, 8))).isEqualTo("-XX:FreqInlineSize=100");
    }

    /** Returns the effective {@code FreqInlineSize} option of the first of {@code nodeIds}. */
    private String findInliningOption(String cpuList, List<NodeId> nodeIds) {
        var settings = new JvmSettings(8L << 30, cpuList, JvmSettings.Collector.SHENANDOAH, true, Map.of());
        return new NodeCommandLine(directory, settings, nodeIds)
                .createCommand(nodeIds.getFirst()).stream()
                        .filter(option -> option.startsWith("-XX:FreqInlineSize="))
                        .toList()
                        .getLast();
    }

    private static List<NodeId> createNodeIds(Role role, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new NodeId(role, index))
                .toList();
    }

    /** Returns the value of {@code -Xmx} in each node's command. */
    private List<Integer> computeHeapsMib(long budgetMib, List<NodeId> nodeIds) {
        var settings = new JvmSettings(budgetMib << 20, "", JvmSettings.Collector.SHENANDOAH, true, Map.of());
        var commandLine = new NodeCommandLine(directory, settings, nodeIds);
        return nodeIds.stream()
                .flatMap(nodeId -> commandLine.createCommand(nodeId).stream())
                .filter(option -> option.matches("-Xmx\\d+m"))
                .map(option -> Integer.valueOf(option.replaceAll("\\D", "")))
                .toList();
    }
}
