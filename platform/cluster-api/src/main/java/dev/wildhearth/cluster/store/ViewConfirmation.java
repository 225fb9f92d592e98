package dev.wildhearth.cluster.store;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The first event of a subscription while it waits for a majority of copies, and the deltas that have followed it. */
final class ViewConfirmation {
    record BufferedDelta(ResourceDelta delta, long position) {}

    private static final int MAX_DELTA_COUNT = 4096;

    final List<BufferedDelta> deltas = new ArrayList<>();
    Runnable cancellation = () -> {};

    boolean tryAddDelta(ResourceDelta delta, long position) {
        return deltas.size() < MAX_DELTA_COUNT && deltas.add(new BufferedDelta(delta, position));
    }

    /** Returns {@code snapshot} with the deltas that it lacks, unless one does not fit. */
    Optional<ViewProtocol.Snapshot> applyDeltas(ViewProtocol.Snapshot snapshot, boolean isBlocksOnly) {
        ResourceImage image = snapshot.image();
        List<BufferedDelta> laterDeltas = deltas.stream()
                .filter(buffered -> buffered.position() > snapshot.position())
                .toList();
        if (laterDeltas.isEmpty()) {
            return Optional.of(snapshot);
        }
        Resource resource = image.toResource();
        for (BufferedDelta buffered : laterDeltas) {
            ResourceDelta delta = buffered.delta();
            if (isBlocksOnly) {
                ((Chunk) resource).applyBlockChanges(delta);
                delta.mutations().stream()
                        .filter(Mutation.SetBlockData.class::isInstance)
                        .forEach(resource::apply);
            } else if (DeltaValidator.canApply(resource, delta)) {
                resource.apply(delta);
            } else {
                return Optional.empty();
            }
        }
        ResourceImage laterImage = isBlocksOnly
                ? new ResourceImage(
                        image.resourceId(),
                        ResourceImage.encodeBlockState((Chunk) resource),
                        ((Chunk) resource).getTerrain().getEncoding(),
                        image.customData())
                : ResourceImage.of(resource);
        return Optional.of(new ViewProtocol.Snapshot(
                snapshot.requestId(),
                laterImage,
                laterDeltas.getLast().position(),
                snapshot.isNewBranch(),
                Optional.empty()));
    }
}
