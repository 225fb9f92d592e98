package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.scenario.Action;
import java.util.ArrayList;
import java.util.List;

/** How an edit is reported: when it was due, in which class, and on which chunks. */
record ScheduledEdit(long scheduledMicros, int groupIndex, Action.Type type, String name, List<Long> chunkIds) {
    ScheduledEdit(long scheduledMicros, int groupIndex, Action.Type type, List<Long> chunkIds) {
        this(scheduledMicros, groupIndex, type, type.getName(), chunkIds);
    }

    ScheduledEdit withChunks(List<ChunkPoint> chunks) {
        var ids = new ArrayList<Long>(chunks.size());
        chunks.forEach(chunk -> ids.add(chunk.getId().value()));
        return new ScheduledEdit(scheduledMicros, groupIndex, type, name, ids);
    }
}
