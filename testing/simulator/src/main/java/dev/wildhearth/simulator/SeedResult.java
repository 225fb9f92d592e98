package dev.wildhearth.simulator;

import java.util.Optional;
import java.util.SortedMap;

/**
 * The result of one seed.
 *
 * @param traceHash covers the time of every event and the bytes of every message, so a replay must reproduce it
 * @param counts how often each fault, outcome and recovery mechanism occurred
 */
public record SeedResult(long seed, long traceHash, SortedMap<String, Long> counts, Optional<Throwable> failure) {}
