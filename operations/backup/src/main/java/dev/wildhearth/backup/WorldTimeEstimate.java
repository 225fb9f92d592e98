package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.ArrivalTime;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the world time of a moment within a change file, which records only that of its end. The world time is no faster than a
 * wall clock, but stops in an outage, and a wall clock can step. So this takes the later of the estimates from both ends: an earlier
 * one could precede times that the restored data holds.
 */
final class WorldTimeEstimate {
    private WorldTimeEstimate() {}

    /**
     * Returns 0 if no file has a world time.
     *
     * @param files follow {@code base}; the last one has {@code position}
     * @param minLogMillis the moment is no earlier than this time of the log's clock
     */
    static long computeWorldMillis(Manifest base, List<ChangeFile> files, long position, long minLogMillis)
            throws IOException {
        long startWorldMillis = base.worldTimeMillis();
        if (files.isEmpty()) {
            return startWorldMillis;
        }
        long startLogMillis = base.getCreationTime().toEpochMilli();
        for (ChangeFile file : files.subList(0, files.size() - 1)) {
            if (file.endsAtHead() && file.header().origin().worldMillis() >= startWorldMillis) {
                startWorldMillis = file.header().origin().worldMillis();
                startLogMillis = file.getRange().endMillis();
            }
        }
        ChangeFile last = files.getLast();
        long endWorldMillis = Math.max(startWorldMillis, last.header().origin().worldMillis());
        if (startWorldMillis == 0 || minLogMillis == Long.MAX_VALUE) {
            return endWorldMillis;
        }
        long logMillis = Math.max(minLogMillis, findLogMillis(last, position).orElse(startLogMillis));
        long worldMillis = startWorldMillis + (logMillis - startLogMillis);
        if (last.endsAtHead()) {
            worldMillis =
                    Math.max(worldMillis, endWorldMillis - (last.getRange().endMillis() - logMillis));
        }
        return Math.clamp(worldMillis, startWorldMillis, endWorldMillis);
    }

    /** Returns the time by which the batch at {@code position} had arrived, or else the worker's time of the last batch up to it. */
    private static Optional<Long> findLogMillis(ChangeFile file, long position) throws IOException {
        Optional<ArrivalTime> arrival = file.header().origin().arrivalTimes().orElse(List.of()).reversed().stream()
                .filter(candidate -> candidate.position() < position)
                .findFirst()
                .filter(ArrivalTime::isKnown);
        return arrival.isPresent()
                ? Optional.of(arrival.get().wallClockMillis() + ArrivalTime.PERIOD_MILLIS)
                : file.readBatchTimes().headMap(position + 1).reversed().entrySet().stream()
                        .findFirst()
                        .map(Map.Entry::getValue);
    }
}
