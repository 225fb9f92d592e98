package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A world of players with 5 items each, exported one resource per page. */
record InMemorySnapshot(WorldSettings world, long position, int exportedPlayerCount, int countedPlayerCount)
        implements WorldSnapshot {
    @Override
    public int getClusterVersion() {
        return 1;
    }

    @Override
    public LogHead head() {
        return new LogHead(position, 1, List.of(), List.of(), 0, 0);
    }

    @Override
    public HostTime hostTime() {
        return HostTime.readClocks();
    }

    @Override
    public long getRolloutNumber() {
        return 0;
    }

    @Override
    public StoreAdminProtocol.ExportPage exportPage(int partition, long startKey) {
        Optional<ResourceImage> image = streamPlayers(partition, exportedPlayerCount)
                .filter(player -> player.getId().value() >= startKey)
                .findFirst()
                .map(ResourceImage::of);
        return new StoreAdminProtocol.ExportPage(
                image.stream().toList(), image.map(last -> last.resourceId().value() + 1));
    }

    @Override
    public ItemCounter.Subtotal countItems(int partition) {
        var counter = new ItemCounter();
        streamPlayers(partition, countedPlayerCount).forEach(counter::addResource);
        return counter.toSubtotal();
    }

    @Override
    public void copyPlugins(Path outputDirectory) {
        DurableFiles.replaceFile(outputDirectory.resolve("rules.jar"), "rules");
    }

    private Stream<Resource> streamPlayers(int partition, int playerCount) {
        return LongStream.rangeClosed(1, playerCount)
                .mapToObj(ResourceId::ofPlayer)
                .filter(id -> world.getPartition(id) == partition)
                .map(id -> {
                    Resource player = Resource.createInitial(id);
                    player.apply(new Mutation.SetSlot(PlayerRecord.INVENTORY_KEY, 0, ItemStack.of(1, 5)));
                    return player;
                });
    }
}
