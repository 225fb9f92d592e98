package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.Optional;

/**
 * Selects the deltas that meet all conditions.
 *
 * @param afterPosition exclusive
 * @param endPosition inclusive, and awaited by the store; or {@link #LATEST_POSITION}
 * @param startMillis inclusive
 * @param endMillis exclusive
 * @param playerId matches the player's edits and all changes to the player's record; 0 matches everything
 */
public record AuditQuery(
        long afterPosition,
        long endPosition,
        long startMillis,
        long endMillis,
        long playerId,
        Optional<ChunkRectangle> rectangle) {
    /** Stands for the store's applied position when the query starts. */
    public static final long LATEST_POSITION = Long.MAX_VALUE;

    public static final AuditQuery ALL = ofPositions(0, LATEST_POSITION);

    public static AuditQuery ofPositions(long afterPosition, long endPosition) {
        return new AuditQuery(afterPosition, endPosition, Long.MIN_VALUE, Long.MAX_VALUE, 0, Optional.empty());
    }

    public AuditQuery withPositions(long newAfterPosition, long newEndPosition) {
        return new AuditQuery(newAfterPosition, newEndPosition, startMillis, endMillis, playerId, rectangle);
    }

    public AuditQuery withTimeRange(long newStartMillis, long newEndMillis) {
        return new AuditQuery(afterPosition, endPosition, newStartMillis, newEndMillis, playerId, rectangle);
    }

    public AuditQuery withPlayer(long newPlayerId) {
        return new AuditQuery(afterPosition, endPosition, startMillis, endMillis, newPlayerId, rectangle);
    }

    public AuditQuery withRectangle(ChunkRectangle newRectangle) {
        return new AuditQuery(afterPosition, endPosition, startMillis, endMillis, playerId, Optional.of(newRectangle));
    }

    /** Returns {@code record} with its matching deltas only, unless it has none. */
    public Optional<AuditRecord> filterRecord(AuditRecord record) {
        if (record.position() <= afterPosition
                || record.position() > endPosition
                || record.wallClockMillis() < startMillis
                || record.wallClockMillis() >= endMillis) {
            return Optional.empty();
        }
        if (playerId == 0 && rectangle.isEmpty()) {
            return Optional.of(record);
        }
        var writer = new ByteWriter();
        record.decodeDeltas().stream()
                .filter(this::matchesDelta)
                .forEach(delta -> ResourceDelta.CODEC.write(writer, delta));
        return writer.size() == 0
                ? Optional.empty()
                : Optional.of(new AuditRecord(record.position(), record.wallClockMillis(), writer.toByteArray()));
    }

    private boolean matchesDelta(ResourceDelta delta) {
        ResourceId resourceId = delta.resourceId();
        boolean matchesPlayer = playerId == 0
                || delta.cause().playerId() == playerId
                || (!resourceId.isChunk() && resourceId.getPlayerId() == playerId);
        return matchesPlayer && (rectangle.isEmpty() || rectangle.get().contains(resourceId));
    }
}
