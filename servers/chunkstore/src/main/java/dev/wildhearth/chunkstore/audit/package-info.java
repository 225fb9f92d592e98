/**
 * The audit trail: every record that a partition has applied. Moderators query it, and a store that is behind the commit
 * log's retention replays it from a peer.
 *
 * <p>A trail consists of two chains of blocks, one with the deltas of players and one with those of machine steps, so
 * that each has its own retention. Every block names its predecessor, which makes a missing block visible.
 */
package dev.wildhearth.chunkstore.audit;
