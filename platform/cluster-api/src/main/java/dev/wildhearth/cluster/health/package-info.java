/**
 * Finds slow nodes. Every lock replica pings every node ({@link dev.wildhearth.cluster.health.PingSender}) and shares
 * its measurements with the other replicas. The leader judges them ({@link
 * dev.wildhearth.cluster.health.SlowNodeDetector}), and its pings carry the verdicts to each node's {@link
 * dev.wildhearth.runtime.SlowNodes}. The code that chooses a leader, a replica, a store, a worker or a gateway acts on
 * that list. Nothing here is durable or needed for safety.
 */
package dev.wildhearth.cluster.health;
