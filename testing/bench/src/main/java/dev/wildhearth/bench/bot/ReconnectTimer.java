package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.scenario.Metric;

/** Times one bot's connection losses, until it is connected and the edits that were then pending are resolved. */
final class ReconnectTimer {
    private final ShardContext shard;
    private final Player player;
    private boolean isTiming;
    private long lossMicros;
    private int unresolvedEditCount;

    ReconnectTimer(ShardContext shard, Player player) {
        this.shard = shard;
        this.player = player;
    }

    void handleConnectionLoss() {
        if (!isTiming) {
            isTiming = true;
            lossMicros = shard.clock().getMicros();
        }
    }

    void handleConnection(int pendingEditCount) {
        setUnresolvedEditCount(pendingEditCount);
    }

    void handleResolvedEdit(int pendingEditCount) {
        setUnresolvedEditCount(Math.min(unresolvedEditCount - 1, pendingEditCount));
    }

    void recordUnfinishedReconnect() {
        if (isTiming) {
            shard.recorder().recordUnfinishedInterval(Metric.Latency.RECONNECT, player, lossMicros);
        }
    }

    private void setUnresolvedEditCount(int count) {
        unresolvedEditCount = Math.max(0, count);
        if (isTiming && unresolvedEditCount == 0) {
            isTiming = false;
            shard.recorder().recordInterval(Metric.Latency.RECONNECT, player, lossMicros);
        }
    }
}
