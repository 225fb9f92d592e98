package dev.wildhearth.evidence;

/**
 * Shows whether a view is still catching up.
 *
 * @param blockVersionSum of the chunks in the view
 * @param isStale whether the gateway has reported one of those chunks or the inventory as stale
 */
public record ViewProgress(long blockVersionSum, boolean isStale) {}
