package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.ItemCounter;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Counts and passes on the restored resources of one partition, in ascending order of id. It bans each player whose erasure is
 * pending: an erasure runs plug-ins, and so needs a cluster that already serves.
 */
final class PartitionOutput {
    private final ItemCounter counter = new ItemCounter();
    private final NavigableSet<Long> remainingRecordIds = new TreeSet<>();
    private final PartitionFile.ImageConsumer consumer;

    /** {@code bannedRecordIds} are records of players in this partition. Those that the backup lacks are created. */
    PartitionOutput(Collection<ResourceId> bannedRecordIds, PartitionFile.ImageConsumer consumer) {
        bannedRecordIds.forEach(recordId -> remainingRecordIds.add(recordId.value()));
        this.consumer = consumer;
    }

    /** {@code image} is that of {@code resource}, if the caller has one. */
    void addResource(Resource resource, Optional<ResourceImage> image) throws IOException {
        long id = resource.getId().value();
        createRecords(id - 1);
        boolean isChanged = remainingRecordIds.remove(id) && tryBanPlayer((PlayerRecord) resource);
        counter.addResource(resource);
        consumer.accept(image.filter(_ -> !isChanged).orElseGet(() -> ResourceImage.of(resource)));
    }

    ItemCounter.Subtotal finishPartition() throws IOException {
        createRecords(Long.MAX_VALUE);
        return counter.toSubtotal();
    }

    private void createRecords(long maxId) throws IOException {
        while (!remainingRecordIds.isEmpty() && remainingRecordIds.first() <= maxId) {
            addResource(Resource.createInitial(new ResourceId(remainingRecordIds.first())), Optional.empty());
        }
    }

    /** A permanent ban stays as it is, because it may suspend machines. */
    private static boolean tryBanPlayer(PlayerRecord player) {
        if (player.isErased()
                || Ban.readFrom(player)
                        .filter(ban -> ban.endUnixMillis() == Ban.PERMANENT)
                        .isPresent()) {
            return false;
        }
        Mutation mutation = Ban.createMutation(Optional.of(Ban.ERASED));
        player.apply(mutation);
        player.advanceVersion(List.of(mutation));
        return true;
    }
}
