package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.consensus.LongTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The FIFO queue of waiting sessions of each contended resource, as linked lists in copy-on-write tables. */
final class WaiterQueues {
    private static final int BUCKET_COUNT = 512;
    private static final int FIRST_NODE_COLUMN = 0;
    private static final int SESSION_COLUMN = 0;
    private static final int NEXT_NODE_COLUMN = 1;
    private static final long NO_NODE = 0;

    /** By resource id. An empty queue has no row. */
    final LongTable queues = new LongTable(1, BUCKET_COUNT);

    /** By node id. */
    final LongTable nodes = new LongTable(2, BUCKET_COUNT);

    long lastNodeId;

    /** Appends {@code sessionId} unless it is queued already, and returns whether it was appended. */
    boolean addWaiter(long resourceId, long sessionId) {
        long lastRow = LongTable.NO_ROW;
        for (long row = findFirstRow(resourceId); row != LongTable.NO_ROW; row = findNextRow(row)) {
            if (nodes.getValue(row, SESSION_COLUMN) == sessionId) {
                return false;
            }
            lastRow = row;
        }
        lastNodeId++;
        if (lastRow == LongTable.NO_ROW) {
            queues.setValue(queues.insertRow(resourceId), FIRST_NODE_COLUMN, lastNodeId);
        } else {
            nodes.setValue(lastRow, NEXT_NODE_COLUMN, lastNodeId);
        }
        nodes.setValue(nodes.insertRow(lastNodeId), SESSION_COLUMN, sessionId);
        return true;
    }

    boolean hasWaiters(long resourceId) {
        return queues.findRow(resourceId) != LongTable.NO_ROW;
    }

    /** Requires a queue that is not empty. */
    long getFirstSessionId(long resourceId) {
        return nodes.getValue(findFirstRow(resourceId), SESSION_COLUMN);
    }

    /** Requires a queue that is not empty. */
    void removeFirstWaiter(long resourceId) {
        long queueRow = queues.findRow(resourceId);
        long nodeId = queues.getValue(queueRow, FIRST_NODE_COLUMN);
        long nextNodeId = nodes.getValue(nodes.findRow(nodeId), NEXT_NODE_COLUMN);
        nodes.removeRow(nodeId);
        if (nextNodeId == NO_NODE) {
            queues.removeRow(resourceId);
        } else {
            queues.setValue(queueRow, FIRST_NODE_COLUMN, nextNodeId);
        }
    }

    List<SessionId> getSessionIds(long resourceId) {
        var sessionIds = new ArrayList<SessionId>();
        for (long row = findFirstRow(resourceId); row != LongTable.NO_ROW; row = findNextRow(row)) {
            sessionIds.add(new SessionId(nodes.getValue(row, SESSION_COLUMN)));
        }
        return sessionIds;
    }

    LongStream streamResourceIds() {
        return IntStream.range(0, BUCKET_COUNT).mapToObj(queues::getKeys).flatMapToLong(Arrays::stream);
    }

    private long findFirstRow(long resourceId) {
        long queueRow = queues.findRow(resourceId);
        return queueRow == LongTable.NO_ROW
                ? LongTable.NO_ROW
                : nodes.findRow(queues.getValue(queueRow, FIRST_NODE_COLUMN));
    }

    private long findNextRow(long row) {
        return nodes.findRow(nodes.getValue(row, NEXT_NODE_COLUMN));
    }
}
