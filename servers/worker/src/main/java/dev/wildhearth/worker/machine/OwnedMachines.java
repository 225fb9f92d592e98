package dev.wildhearth.worker.machine;

import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Tracks which machines this worker runs: those that the stores' index lists in the areas that it owns. */
final class OwnedMachines {
    /** Spreads a takeover's listings over ticks, so that players are served first. */
    private static final int MAX_CONCURRENT_LISTINGS = 64;

    /** An older listing continues outside that limit, so that an unavailable partition does not block the others. */
    private static final long LISTING_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

    /** A chunk's machines beyond this many get only the first half of the worker's capacity. */
    private static final int MAX_PREFERRED_MACHINES_PER_CHUNK = 1024;

    private static final Duration UNSCHEDULED_RETRY_INTERVAL = Duration.ofSeconds(30);

    /** The machines of a chunk that run here, and the number of its others, for which there was no capacity. */
    private record ChunkMachines(long digest, List<ScheduledMachine> machines, int unscheduledCount) {}

    /** An area that this worker owns. If it is lost and regained, it gets a new object, and old listings are ignored. */
    private static final class Area {
        final AreaId id;
        boolean isListing;
        long listingStartNanos;
        final Map<ResourceId, ChunkMachines> chunks = new HashMap<>();

        /** By digest, of which they have two: the {@link ChunkMasks} of the chunks that list only entities. */
        final Long2LongMap entityChunkMasks = new Long2LongArrayMap();

        Area(AreaId id) {
            this.id = id;
        }
    }

    private final KnownAreas knownAreas = new KnownAreas();
    private final Map<AreaId, Area> areas = new HashMap<>();
    private final Set<Area> outdatedAreas = new LinkedHashSet<>();

    /** The areas whose listings count toward {@link #MAX_CONCURRENT_LISTINGS}. */
    private final Set<Area> recentListings = new LinkedHashSet<>();

    private final WorkerContext worker;
    private final MachineIndex index;
    private final MachineFaultLog faultLog;
    private final BlockUpdateScheduler blockUpdates;
    private final EntityScheduler entities;
    private final Consumer<ScheduledMachine> onMachineAdded;
    private final Consumer<ScheduledMachine> onMachineRemoved;
    private int listingCount;
    private int machineCount;
    private int unscheduledCount;

    OwnedMachines(
            WorkerContext worker,
            MachineIndex index,
            MachineFaultLog faultLog,
            BlockUpdateScheduler blockUpdates,
            EntityScheduler entities,
            Consumer<ScheduledMachine> onMachineAdded,
            Consumer<ScheduledMachine> onMachineRemoved) {
        this.worker = worker;
        this.index = index;
        this.faultLog = faultLog;
        this.blockUpdates = blockUpdates;
        this.entities = entities;
        this.onMachineAdded = onMachineAdded;
        this.onMachineRemoved = onMachineRemoved;
        index.watchAreas(this::onAreaChanged);
        worker.placement().addListener(this::onPlacementChanged);
        worker.loop().scheduleRepeating(UNSCHEDULED_RETRY_INTERVAL, this::retryUnscheduledMachines);
    }

    int getMachineCount() {
        return machineCount;
    }

    boolean isListing() {
        return listingCount > 0;
    }

    void listOutdatedAreas() {
        long nowNanos = worker.loop().getMonotonicNanos();
        recentListings.removeIf(area -> nowNanos - area.listingStartNanos > LISTING_TIMEOUT_NANOS);
        Iterator<Area> iterator = outdatedAreas.iterator();
        while (recentListings.size() < MAX_CONCURRENT_LISTINGS && iterator.hasNext()) {
            Area area = iterator.next();
            if (!area.isListing) {
                iterator.remove();
                area.isListing = true;
                area.listingStartNanos = nowNanos;
                recentListings.add(area);
                listingCount++;
                index.listMachines(
                        area.id,
                        listKnownChunks(area),
                        knownAreas.getChangePosition(area.id),
                        listing -> onListed(area, listing));
            }
        }
    }

    private void onPlacementChanged() {
        worker.placement().getChangedSlots().forEach(range -> knownAreas.forEachArea(range, this::updateOwnership));
    }

    private void onAreaChanged(AreaId areaId, long position) {
        knownAreas.recordChange(areaId, position);
        updateOwnership(areaId);
        Area area = areas.get(areaId);
        if (area != null) {
            outdatedAreas.add(area);
        }
    }

    private void updateOwnership(AreaId areaId) {
        boolean isOwned =
                worker.nodeId().equals(worker.placement().findOwner(areaId).orElse(null));
        Area area = areas.get(areaId);
        if (isOwned && area == null) {
            outdatedAreas.add(areas.computeIfAbsent(areaId, Area::new));
        } else if (!isOwned && area != null) {
            areas.remove(areaId);
            outdatedAreas.remove(area);
            listKnownChunks(area)
                    .forEach(chunk ->
                            replaceMachines(area, new MachineIndex.ChunkListing(chunk.chunkId(), 0, List.of())));
        }
    }

    private static List<MachineIndex.KnownChunk> listKnownChunks(Area area) {
        var knownChunks = new ArrayList<MachineIndex.KnownChunk>();
        area.chunks.forEach((chunkId, chunk) -> knownChunks.add(new MachineIndex.KnownChunk(chunkId, chunk.digest())));
        area.entityChunkMasks.forEach((digest, mask) -> ChunkMasks.listChunks(area.id, mask)
                .forEach(chunkId -> knownChunks.add(new MachineIndex.KnownChunk(chunkId, digest))));
        return knownChunks;
    }

    private void onListed(Area area, MachineIndex.Listing listing) {
        area.isListing = false;
        recentListings.remove(area);
        listingCount--;
        if (area.equals(areas.get(area.id))) {
            listing.changedChunks().forEach(chunk -> replaceMachines(area, chunk));
            if (!listing.isComplete()) {
                outdatedAreas.add(area);
            }
        }
    }

    private void replaceMachines(Area area, MachineIndex.ChunkListing listing) {
        var removedMachines = new LinkedHashMap<MachineIndex.Entry, ScheduledMachine>();
        long chunkBit = ChunkMasks.computeBit(listing.chunkId());
        area.entityChunkMasks.replaceAll((_, mask) -> mask & ~chunkBit);
        ChunkMachines previous = area.chunks.remove(listing.chunkId());
        if (previous != null) {
            previous.machines().forEach(machine -> removedMachines.put(machine.entry, machine));
            unscheduledCount -= previous.unscheduledCount();
        }
        var machines = new ArrayList<ScheduledMachine>(listing.entries().size());
        var addedEntries = new ArrayList<MachineIndex.Entry>();
        MachineIndex.Entry updatesEntry = null;
        MachineIndex.Entry entitiesEntry = null;
        for (MachineIndex.Entry entry : listing.entries()) {
            ScheduledMachine machine = removedMachines.remove(entry);
            if (entry.isBlockUpdates()) {
                updatesEntry = entry;
            } else if (entry.isEntities()) {
                entitiesEntry = entry;
            } else if (machine == null) {
                addedEntries.add(entry);
            } else {
                machines.add(machine);
            }
        }
        blockUpdates.setIndexEntry(listing.chunkId(), updatesEntry);
        entities.setIndexEntry(listing.chunkId(), entitiesEntry);
        removedMachines.values().forEach(onMachineRemoved);
        machineCount -= removedMachines.size();
        scheduleMachines(addedEntries, machines);
        int excessCount = listing.entries().size()
                - machines.size()
                - (updatesEntry == null ? 0 : 1)
                - (entitiesEntry == null ? 0 : 1);
        if (excessCount > 0) {
            machines.trimToSize();
            faultLog.reportUnscheduledMachines(listing.chunkId(), excessCount, getMaxMachineCount());
        }
        if (entitiesEntry != null && listing.entries().size() == 1) {
            area.entityChunkMasks.mergeLong(listing.digest(), chunkBit, (mask, bit) -> mask | bit);
        } else if (!listing.entries().isEmpty()) {
            area.chunks.put(listing.chunkId(), new ChunkMachines(listing.digest(), machines, excessCount));
        }
        unscheduledCount += excessCount;
        worker.metrics().unscheduledMachines.set(unscheduledCount);
    }

    /** Adds as many of {@code entries} to a chunk's {@code machines} as the worker has capacity for. */
    private void scheduleMachines(List<MachineIndex.Entry> entries, List<ScheduledMachine> machines) {
        for (MachineIndex.Entry entry : entries) {
            if (!hasCapacity(machines.size())) {
                return;
            }
            machines.add(new ScheduledMachine(entry));
            machineCount++;
            onMachineAdded.accept(machines.getLast());
        }
    }

    /** Forgets the digests of chunks whose unscheduled machines would now fit, so that those are listed again. */
    private void retryUnscheduledMachines() {
        if (unscheduledCount == 0) {
            return;
        }
        for (Area area : areas.values()) {
            area.chunks.replaceAll((_, chunk) -> {
                if (chunk.unscheduledCount() == 0
                        || !hasCapacity(chunk.machines().size())) {
                    return chunk;
                }
                outdatedAreas.add(area);
                return new ChunkMachines(0, chunk.machines(), chunk.unscheduledCount());
            });
        }
    }

    private boolean hasCapacity(int chunkMachineCount) {
        return machineCount < getMaxMachineCount() / (chunkMachineCount < MAX_PREFERRED_MACHINES_PER_CHUNK ? 1 : 2);
    }

    private int getMaxMachineCount() {
        return worker.settings().limits().machineCount();
    }
}
