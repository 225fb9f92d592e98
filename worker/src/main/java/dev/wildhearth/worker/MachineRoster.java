package dev.wildhearth.worker;

import dev.wildhearth.cluster.placement.SlotTable;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Tracks which machines this worker runs: those that the stores' index lists in the areas that it owns. */
final class MachineRoster {
    /** Spreads a takeover's listings over ticks, so that players are served first. */
    private static final int MAX_CONCURRENT_LISTINGS = 64;

    private static final class Area {
        final AreaId id;
        /** A listing must be at least this recent. */
        long changePosition;

        boolean isOwned;
        boolean isListing;
        Map<MachineIndex.Entry, ScheduledMachine> machines = Map.of();

        Area(AreaId id) {
            this.id = id;
        }
    }

    private final Map<AreaId, Area> areas = new HashMap<>();
    private final Int2ObjectMap<List<Area>> areasBySlot = new Int2ObjectOpenHashMap<>();
    private final Set<Area> outdatedAreas = new LinkedHashSet<>();
    private final Services services;
    private final MachineIndex index;
    private final Consumer<ScheduledMachine> onMachineAdded;
    private int listingCount;

    MachineRoster(Services services, MachineIndex index, Consumer<ScheduledMachine> onMachineAdded) {
        this.services = services;
        this.index = index;
        this.onMachineAdded = onMachineAdded;
        index.watchAreas(this::onAreaChanged);
        services.placement().addListener(this::onPlacementChanged);
    }

    void listOutdatedAreas() {
        Iterator<Area> iterator = outdatedAreas.iterator();
        while (listingCount < MAX_CONCURRENT_LISTINGS && iterator.hasNext()) {
            Area area = iterator.next();
            if (!area.isListing) {
                iterator.remove();
                area.isListing = true;
                listingCount++;
                index.listMachines(area.id, area.changePosition, entries -> onListed(area, entries));
            }
        }
    }

    private void onPlacementChanged() {
        services.placement()
                .streamChangedSlots()
                .forEach(slot -> areasBySlot.getOrDefault(slot, List.of()).forEach(this::updateOwnership));
    }

    private Area createArea(AreaId areaId) {
        var area = new Area(areaId);
        areasBySlot
                .computeIfAbsent(SlotTable.getSlot(areaId), (int _) -> new ArrayList<>(2))
                .add(area);
        return area;
    }

    private void onAreaChanged(AreaId areaId, long position) {
        Area area = areas.computeIfAbsent(areaId, this::createArea);
        area.changePosition = Math.max(area.changePosition, position);
        updateOwnership(area);
        if (area.isOwned) {
            outdatedAreas.add(area);
        }
    }

    private void updateOwnership(Area area) {
        boolean wasOwned = area.isOwned;
        area.isOwned =
                services.nodeId().equals(services.placement().findOwner(area.id).orElse(null));
        if (area.isOwned && !wasOwned) {
            outdatedAreas.add(area);
        } else if (wasOwned && !area.isOwned) {
            outdatedAreas.remove(area);
            replaceMachines(area, List.of());
        }
    }

    private void onListed(Area area, List<MachineIndex.Entry> entries) {
        area.isListing = false;
        listingCount--;
        if (area.isOwned) {
            replaceMachines(area, entries);
        }
    }

    private void replaceMachines(Area area, List<MachineIndex.Entry> entries) {
        var machines = new HashMap<MachineIndex.Entry, ScheduledMachine>();
        for (MachineIndex.Entry entry : entries) {
            ScheduledMachine machine = area.machines.get(entry);
            if (machine == null) {
                machine = new ScheduledMachine(entry);
                onMachineAdded.accept(machine);
            }
            machines.put(entry, machine);
        }
        area.machines.forEach((entry, machine) -> machine.isCancelled = !machines.containsKey(entry));
        area.machines = machines;
    }
}
