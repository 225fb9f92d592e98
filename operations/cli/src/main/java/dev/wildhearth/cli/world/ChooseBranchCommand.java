package dev.wildhearth.cli.world;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "choose-branch",
        description = {
            "Resumes partitions with the copies on one store, and replaces the copies that differ.",
            "The edits that only other branches have are undone. See `world branches` first."
        })
final class ChooseBranchCommand implements Runnable {
    private static final Duration RESUMPTION_TIMEOUT = Duration.ofMinutes(1);

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(
            names = "--partition",
            paramLabel = "NUMBER",
            required = true,
            split = ",",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A partition that is stopped, or that no other store serves. Repeatable.")
    private Set<Integer> partitions = new TreeSet<>();

    @Option(
            names = "--store",
            paramLabel = "NODE",
            required = true,
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The chunk store whose copy is kept.")
    private String storeName = "";

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            partitions.forEach(partition -> PartitionOption.validatePartition(partition, cluster.getWorldSettings()));
            AdminSession session = AdminSession.open(cluster);
            var storesByPartition = new TreeMap<Integer, NodeId>();
            partitions.forEach(partition -> storesByPartition.put(partition, validateChoice(session, partition)));
            var positionsByPartition = new TreeMap<Integer, Long>();
            storesByPartition.forEach(
                    (partition, store) -> positionsByPartition.put(partition, session.chooseBranch(partition, store)));
            positionsByPartition.forEach((partition, position) -> waitForResumption(session, partition, position));
        }
    }

    private void waitForResumption(AdminSession session, int partition, long position) {
        Polling.waitUntil(
                () -> session.fetchLogStatus().describeStop(partition).isEmpty(),
                RESUMPTION_TIMEOUT,
                () -> "the chosen store has not confirmed its branch; start it, or choose another: store=" + storeName);
        directoryOption
                .getOutput()
                .printf(
                        "Partition %d continues from position %d with the copy on %s.%n",
                        partition, position, storeName);
    }

    private NodeId validateChoice(AdminSession session, int partition) {
        LogStatus status = session.fetchLogStatus();
        List<NodeId> stores = status.partitionMap().assignments().get(partition).servingStores();
        NodeId chosenStore = stores.stream()
                .filter(store -> store.toString().equals(storeName))
                .findFirst()
                .orElseThrow(() ->
                        new ConfigurationException("--store must hold the partition: store=%s partition=%d stores=%s"
                                .formatted(storeName, partition, stores)));
        StoreAdminClient client = session.getStoreClient();
        long marker = session.appendPartitionMarker(partition);
        if (!isAnswered(client.listDigests(chosenStore, partition, marker, Long.MAX_VALUE))) {
            throw new ClusterException("the store is unreachable or has no intact copy: store=%s partition=%d"
                    .formatted(chosenStore, partition));
        }
        for (NodeId store : stores) {
            if (status.describeStop(partition).isEmpty()
                    && !store.equals(chosenStore)
                    && isAnswered(client.exportPage(store, partition, marker, Long.MAX_VALUE))) {
                throw new ClusterException(
                        "the partition is not stopped, and another store serves it: partition=%d store=%s"
                                .formatted(partition, store));
            }
        }
        return chosenStore;
    }

    private static boolean isAnswered(CompletableFuture<?> response) {
        return response.handle((_, failure) -> failure == null).join();
    }
}
