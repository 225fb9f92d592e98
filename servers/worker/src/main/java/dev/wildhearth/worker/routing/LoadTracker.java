package dev.wildhearth.worker.routing;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Counts edits by area, and by pair of areas, for the placement planner. */
public final class LoadTracker {
    /** Far edits can link a different pair each, and such links are of no use to the planner. */
    private static final int MAX_LINK_COUNT = 4096;

    private static final int MUTATIONS_PER_EDIT_COST = 32;
    private static final int RESOURCES_PER_EDIT_COST = 8;

    private record AreaPair(AreaId anchorArea, AreaId otherArea) {
        /** A collision only adds the edits of one link to another. */
        long computeKey() {
            return HashCommon.murmurHash3(anchorArea.mortonCode()) + otherArea.mortonCode();
        }
    }

    private final Long2IntOpenHashMap editCountsByArea = new Long2IntOpenHashMap();
    private final List<AreaPair> pairs = new ArrayList<>();
    private final Long2IntOpenHashMap editCountsByPair = new Long2IntOpenHashMap();
    private int editCount;
    private int queuedRequestCount;

    /** Returns the cost of an edit, as a number of small edits. */
    public static int computeCost(int mutationCount) {
        return 1 + mutationCount / MUTATIONS_PER_EDIT_COST;
    }

    /**
     * Only the worker's total is weighted by mutations, so that one large edit does not make its area hot. A client chooses
     * the anchor, and can name any chunks in an edit that is rejected. So an edit links areas only if it {@code isApplied},
     * and has used a chunk in the anchor's area or next to it.
     */
    public void recordEdit(ResourceId anchorChunk, ResourceSet resources, int mutationCount, boolean isApplied) {
        AreaId anchorArea = AreaId.ofChunk(anchorChunk);
        int resourceCost = resources.size() / RESOURCES_PER_EDIT_COST;
        editCount += computeCost(mutationCount) + resourceCost;
        editCountsByArea.addTo(anchorArea.mortonCode(), 1 + resourceCost);
        if (!isApplied || !usesChunkNear(resources, anchorArea)) {
            return;
        }
        AreaId previousArea = anchorArea;
        for (int index = 0;
                index < resources.size() && resources.getResourceId(index).isChunk();
                index++) {
            AreaId area = AreaId.ofChunk(resources.getResourceId(index));
            if (!area.equals(anchorArea) && !area.equals(previousArea)) {
                recordLink(new AreaPair(anchorArea, area));
            }
            previousArea = area;
        }
    }

    /**
     * Records that {@code countChange} requests at {@code anchorChunk} have entered the queue, or left it if negative. An
     * area's load is its edits plus the growth of its queue, so neither a stall nor the burst after it changes that.
     */
    void recordQueueChange(ResourceId anchorChunk, int countChange) {
        queuedRequestCount += countChange;
        editCountsByArea.addTo(AreaId.ofChunk(anchorChunk).mortonCode(), countChange);
    }

    /**
     * Records an edit's use of a player record that was last used at {@code playerChunk}. This links only a hot area
     * and its neighbors, which keeps a crowd together when it trades or walks.
     */
    void recordPlayerUse(ResourceId anchorChunk, ResourceId playerChunk, PlacementView placement) {
        AreaId anchorArea = AreaId.ofChunk(anchorChunk);
        AreaId playerArea = AreaId.ofChunk(playerChunk);
        if (!anchorArea.equals(playerArea)
                && anchorArea.isAdjacentTo(playerArea)
                && (placement.isHot(anchorArea) || placement.isHot(playerArea))) {
            recordLink(new AreaPair(anchorArea, playerArea));
        }
    }

    /** Returns the counts since the previous call. */
    public LoadReport takeReport(Duration period, boolean isOverloaded) {
        var areas = new ArrayList<LoadReport.AreaLoad>();
        editCountsByArea.forEach((mortonCode, count) -> {
            if (count > 0) {
                areas.add(new LoadReport.AreaLoad(new AreaId(mortonCode), count));
            }
        });
        var links = new ArrayList<LoadReport.AreaLink>();
        int minEditCount = editCountsByPair.size() < MAX_LINK_COUNT ? 1 : 2;
        for (AreaPair pair : pairs) {
            int count = editCountsByPair.get(pair.computeKey());
            if (count >= minEditCount) {
                links.add(new LoadReport.AreaLink(pair.anchorArea(), pair.otherArea(), count));
            }
        }
        var report = new LoadReport((int) period.toMillis(), editCount, queuedRequestCount, isOverloaded, areas, links);
        editCountsByArea.clear();
        editCountsByPair.clear();
        pairs.clear();
        editCount = 0;
        return report;
    }

    private static boolean usesChunkNear(ResourceSet resources, AreaId anchorArea) {
        for (int index = 0;
                index < resources.size() && resources.getResourceId(index).isChunk();
                index++) {
            AreaId area = AreaId.ofChunk(resources.getResourceId(index));
            if (area.equals(anchorArea) || area.isAdjacentTo(anchorArea)) {
                return true;
            }
        }
        return false;
    }

    private void recordLink(AreaPair pair) {
        long key = pair.computeKey();
        if ((pairs.size() < MAX_LINK_COUNT || editCountsByPair.containsKey(key))
                && editCountsByPair.addTo(key, 1) == 0) {
            pairs.add(pair);
        }
    }
}
