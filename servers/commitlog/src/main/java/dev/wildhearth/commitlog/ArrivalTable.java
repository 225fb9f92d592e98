package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/** Replicated: the leader's time of the latest batches, by which a restore checks the workers' clocks. No decision depends on it. */
final class ArrivalTable {
    /** Covers 36 hours of uninterrupted edits. */
    static final int MAX_TIME_COUNT = 1 << 17;

    private static final Codec<List<ArrivalTime>> CODEC = Codecs.createListCodec(Codecs.derive(ArrivalTime.class));

    private final Deque<ArrivalTime> times = new ArrayDeque<>();

    /** Replaces a time that no batch has followed. */
    void addTime(ArrivalTime time) {
        if (!times.isEmpty() && times.getLast().position() == time.position()) {
            times.removeLast();
        }
        times.addLast(time);
        if (times.size() > MAX_TIME_COUNT) {
            times.removeFirst();
        }
    }

    /** Returns the times of the positions above {@code afterPosition} and up to {@code endPosition}, in log order. */
    List<ArrivalTime> listTimes(long afterPosition, long endPosition) {
        var result = new ArrayList<ArrivalTime>();
        for (ArrivalTime time : times.reversed()) {
            if (time.position() < endPosition) {
                result.add(time);
            }
            if (time.position() <= afterPosition) {
                break;
            }
        }
        return result.reversed();
    }

    /** Any thread may call the result. */
    Supplier<byte[]> captureSnapshot() {
        List<ArrivalTime> copy = new ArrayList<>(times);
        return () -> CODEC.encode(copy);
    }

    /** An empty {@code snapshot} holds no time. */
    void restoreSnapshot(byte[] snapshot) {
        times.clear();
        if (snapshot.length > 0) {
            times.addAll(CODEC.decode(snapshot));
        }
    }
}
