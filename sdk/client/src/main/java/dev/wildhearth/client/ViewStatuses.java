package dev.wildhearth.client;

import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.PartStatuses;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The status of each part that a {@link WorldView} holds. */
final class ViewStatuses {
    private final Predicate<Position> holdsContainer;
    private final Map<ViewPart, PartStatus> statuses = new HashMap<>();

    ViewStatuses(Predicate<Position> holdsContainer) {
        this.holdsContainer = holdsContainer;
    }

    PartStatus getStatus(ViewPart part) {
        return statuses.getOrDefault(part, PartStatus.ABSENT);
    }

    boolean hasStaleParts() {
        return statuses.containsValue(PartStatus.STALE);
    }

    void removePart(ViewPart part) {
        statuses.remove(part);
    }

    /** Call it after the view has applied {@code frame}. */
    void applyFrame(ServerFrame frame) {
        if (frame.getWelcome().getFeaturesList().contains(Feature.PART_STATUSES)) {
            statuses.replaceAll((_, _) -> PartStatus.STALE);
        }
        frame.getUnloadedChunksList()
                .forEach(chunk -> removePart(new ViewPart.Blocks(chunk.getChunkX(), chunk.getChunkZ())));
        frame.getChunkSnapshotsList()
                .forEach(chunk ->
                        statuses.put(new ViewPart.Blocks(chunk.getChunkX(), chunk.getChunkZ()), PartStatus.CURRENT));
        frame.getConfirmedChunksList()
                .forEach(chunk -> statuses.replace(
                        new ViewPart.Blocks(chunk.getChunkX(), chunk.getChunkZ()), PartStatus.CURRENT));
        for (ContainerUpdate update : frame.getContainerUpdatesList()) {
            if (update.getIsSnapshot() && holdsContainer.test(update.getPosition())) {
                statuses.put(new ViewPart.Container(update.getPosition()), PartStatus.CURRENT);
            }
        }
        if (frame.getPlayerUpdatesList().stream().anyMatch(PlayerUpdate::getIsSnapshot)) {
            statuses.put(ViewPart.INVENTORY, PartStatus.CURRENT);
        }
        if (frame.hasPartStatuses()) {
            applyReport(frame.getPartStatuses());
        }
    }

    private void applyReport(PartStatuses report) {
        replaceChunkStatuses(report.getCurrentChunksList(), PartStatus.CURRENT);
        replaceChunkStatuses(report.getStaleChunksList(), PartStatus.STALE);
        replaceChunkStatuses(report.getRetainedChunksList(), PartStatus.RETAINED);
        report.getCurrentContainersList()
                .forEach(position -> statuses.replace(new ViewPart.Container(position), PartStatus.CURRENT));
        report.getStaleContainersList()
                .forEach(position -> statuses.replace(new ViewPart.Container(position), PartStatus.STALE));
        if (report.hasIsInventoryStale()) {
            statuses.replace(ViewPart.INVENTORY, report.getIsInventoryStale() ? PartStatus.STALE : PartStatus.CURRENT);
        }
    }

    private void replaceChunkStatuses(List<Integer> coordinates, PartStatus status) {
        for (int index = 0; index + 1 < coordinates.size(); index += 2) {
            statuses.replace(new ViewPart.Blocks(coordinates.get(index), coordinates.get(index + 1)), status);
        }
    }
}
