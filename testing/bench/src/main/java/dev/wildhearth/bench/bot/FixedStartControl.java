package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.result.ReferenceClock;
import java.time.Instant;
import java.util.Optional;

/** Control without a coordinator: every shard is given the same start time, and relies on its machine's wall clock. */
public record FixedStartControl(ShardCredentials credentials, Optional<Instant> startTime) implements ShardControl {
    @Override
    public ShardCredentials fetchCredentials() {
        return credentials;
    }

    @Override
    public long measureClockOffsetNanos() {
        return ReferenceClock.getUnixNanos() - System.nanoTime();
    }

    @Override
    public boolean hasReferenceClock() {
        return false;
    }

    @Override
    public long awaitStartUnixMillis() {
        return startTime.orElseGet(() -> Instant.now().plusSeconds(1)).toEpochMilli();
    }

    /** Returns at once, since no coordinator injects faults. */
    @Override
    public void awaitRepair() {}

    @Override
    public void awaitDrain() {
        ReferenceClock.sleepFor(SampleRecorder.EDIT_TIMEOUT);
    }
}
