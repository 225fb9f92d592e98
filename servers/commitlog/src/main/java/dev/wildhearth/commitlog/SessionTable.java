package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.LeaderMessage.StreamStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Replicated: each session's latest stream, and the sweep that evicts the fence entries of ended sessions.
 *
 * <p>An ended session stays as a tombstone, so a late resend gets its first answer. The oldest tombstones are dropped,
 * but only after a full sweep: all their tokens are then superseded or under a floor, so no batch can land twice.
 */
final class SessionTable {
    static final int MAX_TOMBSTONE_COUNT = 4096;

    /** Bounds one sweep step, in entries and buckets examined, to about a millisecond. */
    private static final int SWEEP_STEP_SIZE = 8192;

    /** The session has no fence entry once {@code sweptBucketCount} reaches {@code sweepTarget}. */
    record Tombstone(SessionId sessionId, long sweepTarget) {}

    record Snapshot(List<StreamStatus> streams, List<Tombstone> tombstones, long sweptBucketCount) {}

    record Claim(SessionId sessionId, long clientId) {}

    /** Each key is also in {@code streams}. */
    private final Map<SessionId, Claim> claims = new LinkedHashMap<>();

    private final Map<SessionId, StreamStatus> streams = new LinkedHashMap<>();

    /** In the order in which the sessions ended. Each key is also in {@code streams}. */
    private final SequencedMap<SessionId, Tombstone> tombstones = new LinkedHashMap<>();

    private long sweptBucketCount;

    /** Returns the session's latest stream, which has number 0 if the session is new. */
    StreamStatus registerSession(SessionId sessionId) {
        return streams.computeIfAbsent(sessionId, id -> new StreamStatus(id, 0, 0, 0, Optional.empty()));
    }

    /** Does nothing if any client has used the session, or if it has ended. */
    void claimSession(Claim claim) {
        if (!streams.containsKey(claim.sessionId())) {
            registerSession(claim.sessionId());
            claims.put(claim.sessionId(), claim);
        }
    }

    boolean hasClaim(Claim claim) {
        return claim.equals(claims.get(claim.sessionId()));
    }

    List<Claim> listClaims() {
        return List.copyOf(claims.values());
    }

    void replaceClaims(List<Claim> newClaims) {
        claims.clear();
        newClaims.forEach(claim -> claims.put(claim.sessionId(), claim));
    }

    void putStream(StreamStatus stream) {
        streams.put(stream.sessionId(), stream);
    }

    boolean hasEnded(SessionId sessionId) {
        return tombstones.containsKey(sessionId);
    }

    Stream<SessionId> streamOpenSessions() {
        return streams.keySet().stream().filter(sessionId -> !hasEnded(sessionId));
    }

    void endSession(SessionId sessionId) {
        registerSession(sessionId);
        tombstones.putIfAbsent(sessionId, new Tombstone(sessionId, sweptBucketCount + FenceTable.BUCKET_COUNT));
    }

    boolean isSweepPending() {
        return !tombstones.isEmpty() && tombstones.lastEntry().getValue().sweepTarget() > sweptBucketCount;
    }

    void sweepFences(FenceTable fences) {
        for (int examinedCount = 0; examinedCount < SWEEP_STEP_SIZE && isSweepPending(); sweptBucketCount++) {
            examinedCount += 1 + fences.sweepBucket((int) (sweptBucketCount % FenceTable.BUCKET_COUNT), this::hasEnded);
        }
        while (tombstones.size() > MAX_TOMBSTONE_COUNT
                && tombstones.firstEntry().getValue().sweepTarget() <= sweptBucketCount) {
            SessionId sessionId = tombstones.pollFirstEntry().getKey();
            streams.remove(sessionId);
            claims.remove(sessionId);
        }
    }

    Snapshot takeSnapshot() {
        return new Snapshot(List.copyOf(streams.values()), List.copyOf(tombstones.values()), sweptBucketCount);
    }

    void restoreSnapshot(Snapshot snapshot) {
        streams.clear();
        tombstones.clear();
        snapshot.streams().forEach(this::putStream);
        snapshot.tombstones().forEach(tombstone -> tombstones.put(tombstone.sessionId(), tombstone));
        sweptBucketCount = snapshot.sweptBucketCount();
    }
}
