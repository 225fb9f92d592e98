package dev.wildhearth.chunkstore.audit;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Keeps all of a store's trails within one size and age. Players' records may fill three quarters of {@code maxBytes},
 * however many machine steps there are, and those get the remainder of seven eighths. The last eighth is for expired
 * blocks in files that cannot be deleted yet.
 */
public record AuditRetention(long maxBytes, Duration maxAge) {
    private static final int SEGMENTS_PER_BYTE_LIMIT = 16;
    private static final int SEGMENTS_PER_AGE_LIMIT = 16;

    public void trimTrails(List<AuditTrail> trails) {
        long playerBytes =
                trimChains(trails.stream().map(trail -> trail.playerChain).toList(), maxBytes / 4 * 3);
        trimChains(trails.stream().map(trail -> trail.machineChain).toList(), maxBytes / 8 * 7 - playerBytes);
    }

    /** Deletes segments in the order of their last positions, and returns the size of the remaining ones. */
    private long trimChains(List<AuditChain> chains, long limitBytes) {
        closeSegments(chains, limitBytes);
        long totalBytes = 0;
        var oldestFirst = new PriorityQueue<AuditChain>(
                Comparator.comparingLong(chain -> chain.getFirstSegment().lastPosition()));
        for (AuditChain chain : chains) {
            while (chain.hasSegments()
                    && chain.getClockMillis() - chain.getFirstSegment().lastMillis() > maxAge.toMillis()) {
                chain.trimFirstSegment();
            }
            if (chain.hasSegments()) {
                totalBytes += chain.sumSegmentBytes();
                oldestFirst.add(chain);
            }
        }
        while (totalBytes > limitBytes) {
            AuditChain chain = oldestFirst.remove();
            totalBytes -= chain.getFirstSegment().byteCount();
            chain.trimFirstSegment();
            if (chain.hasSegments()) {
                oldestFirst.add(chain);
            }
        }
        return totalBytes;
    }

    /** Ends the segments of all chains together, so that a quiet partition's spans no more time than a busy one's. */
    private void closeSegments(List<AuditChain> chains, long limitBytes) {
        long openBytes = 0;
        long openMillis = 0;
        for (AuditChain chain : chains) {
            if (chain.isSegmentOpen()) {
                openBytes += chain.getLastSegment().byteCount();
                openMillis = Math.max(
                        openMillis,
                        chain.getClockMillis() - chain.getLastSegment().firstMillis());
            }
        }
        if (openBytes >= limitBytes / SEGMENTS_PER_BYTE_LIMIT
                || openMillis >= maxAge.toMillis() / SEGMENTS_PER_AGE_LIMIT) {
            chains.forEach(AuditChain::closeSegment);
        }
    }
}
