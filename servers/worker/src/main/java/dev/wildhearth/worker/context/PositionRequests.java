package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.edit.PositionProtocol;
import dev.wildhearth.engine.PlayerPositions.Coverage;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;

/** The areas and players that rules have recently asked for, beyond those that gateways report to this worker anyway. */
final class PositionRequests {
    private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

    /** For each kind. It bounds the subscription, which every gateway receives. */
    private static final int MAX_COUNT = 4096;

    /** At the limit, a request that is older than this is replaced. Its rule has had time to run again. */
    private static final long MIN_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();

    private static final class Request {
        /** The first subscription that has this request. */
        final long subscriptionNumber;

        long lastUseNanos;

        Request(long subscriptionNumber) {
            this.subscriptionNumber = subscriptionNumber;
        }
    }

    // Both are in the order of the last use.
    private final Long2ObjectLinkedOpenHashMap<Request> requestsByArea = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Request> requestsByPlayer = new Long2ObjectLinkedOpenHashMap<>();

    private long sentNumber;
    private long answeredNumber;
    private boolean hasUnsentRequest;

    Coverage requestArea(long areaCode, long nowNanos) {
        return requestKey(requestsByArea, areaCode, nowNanos);
    }

    Coverage requestPlayer(long playerId, long nowNanos) {
        return requestKey(requestsByPlayer, playerId, nowNanos);
    }

    boolean hasUnsentRequest() {
        return hasUnsentRequest;
    }

    long getSentNumber() {
        return sentNumber;
    }

    /** The gateways' answers to the subscription {@code number} are in use. */
    void recordAnswers(long number) {
        answeredNumber = Math.max(answeredNumber, number);
    }

    PositionProtocol.Subscription createSubscription(NodeId workerId, long worldTimeMillis, long nowNanos) {
        sentNumber += hasUnsentRequest ? 1 : 0;
        hasUnsentRequest = false;
        return new PositionProtocol.Subscription(
                workerId,
                worldTimeMillis,
                sentNumber,
                listKeys(requestsByArea, nowNanos),
                listKeys(requestsByPlayer, nowNanos));
    }

    private Coverage requestKey(Long2ObjectLinkedOpenHashMap<Request> requests, long key, long nowNanos) {
        Request request = requests.getAndMoveToLast(key);
        if (request == null) {
            if (requests.size() == MAX_COUNT && !tryRemoveOldest(requests, nowNanos, MIN_RETENTION_NANOS)) {
                return Coverage.UNAVAILABLE;
            }
            request = new Request(sentNumber + 1);
            requests.put(key, request);
            hasUnsentRequest = true;
        }
        request.lastUseNanos = nowNanos;
        return request.subscriptionNumber <= answeredNumber ? Coverage.COMPLETE : Coverage.PENDING;
    }

    private static long[] listKeys(Long2ObjectLinkedOpenHashMap<Request> requests, long nowNanos) {
        boolean hasRemoved = true;
        while (hasRemoved && !requests.isEmpty()) {
            hasRemoved = tryRemoveOldest(requests, nowNanos, RETENTION_NANOS);
        }
        return requests.keySet().toLongArray();
    }

    private static boolean tryRemoveOldest(
            Long2ObjectLinkedOpenHashMap<Request> requests, long nowNanos, long minAgeNanos) {
        boolean isOld = nowNanos - requests.get(requests.firstLongKey()).lastUseNanos > minAgeNanos;
        if (isOld) {
            requests.removeFirst();
        }
        return isOld;
    }
}
