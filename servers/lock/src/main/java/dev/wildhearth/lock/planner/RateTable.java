package dev.wildhearth.lock.planner;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** Event rates by key. Each is an exponential moving average per second, with a time constant of one second. */
public final class RateTable<K> {
    private static final int MAX_KEY_COUNT = 200_000;
    private static final double NANOS_PER_SECOND = 1e9;

    private static final class Rate {
        double value;
        long periodNanos;
        long updatedAtNanos;
        long createdAtNanos;
        long totalCount;

        /** Decays only once the next report is overdue, so a steady rate reads the same at any time. */
        double getValue(long nowNanos) {
            return value * StrictMath.exp(Math.min(0, updatedAtNanos + periodNanos - nowNanos) / NANOS_PER_SECOND);
        }
    }

    private final long retentionNanos;

    /** In the order of their last update. */
    private final SequencedMap<K, Rate> rates = new LinkedHashMap<>();

    /** A key is idle after {@code retention} without an update. */
    public RateTable(Duration retention) {
        retentionNanos = retention.toNanos();
    }

    /** Adds {@code count} events of the last {@code periodMillis}. A full table evicts its oldest key. */
    public void addCount(K key, int count, int periodMillis, long nowNanos) {
        Rate rate = Objects.requireNonNullElseGet(rates.get(key), Rate::new);
        long periodNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(periodMillis, 1));
        double periodSeconds = periodNanos / NANOS_PER_SECOND;
        double weight = 1 - StrictMath.exp(-periodSeconds);
        rate.value *= StrictMath.exp(Math.min(0, rate.updatedAtNanos - nowNanos) / NANOS_PER_SECOND);
        rate.value += Math.max(count, 0) / periodSeconds * weight;
        if (rate.totalCount == 0) {
            rate.createdAtNanos = nowNanos - periodNanos;
        }
        rate.totalCount += Math.max(count, 0);
        rate.periodNanos = periodNanos;
        rate.updatedAtNanos = nowNanos;
        rates.putLast(key, rate);
        if (rates.size() > MAX_KEY_COUNT) {
            rates.pollFirstEntry();
        }
    }

    public double getRate(K key, long nowNanos) {
        Rate rate = rates.get(key);
        return rate == null ? 0 : rate.getValue(nowNanos);
    }

    double sumRates(Collection<K> keys, long nowNanos) {
        double sum = 0;
        for (K key : keys) {
            sum += getRate(key, nowNanos);
        }
        return sum;
    }

    /** Returns the number of events since {@code key} was last idle. */
    long getTotalCount(K key) {
        Rate rate = rates.get(key);
        return rate == null ? 0 : rate.totalCount;
    }

    /** Returns the rate since {@code key} was last idle. The moving average overstates that of rare events. */
    double getMeanRate(K key, long nowNanos) {
        Rate rate = rates.get(key);
        return rate == null ? 0 : rate.totalCount * NANOS_PER_SECOND / (nowNanos - rate.createdAtNanos);
    }

    boolean containsKey(K key) {
        return rates.containsKey(key);
    }

    /** Returns at most {@code limit} keys in descending order of rate. */
    public List<K> getHighestKeys(int limit, long nowNanos) {
        var highestEntries = new PriorityQueue<Map.Entry<K, Double>>(Map.Entry.comparingByValue());
        rates.forEach((key, rate) -> {
            highestEntries.add(Map.entry(key, rate.getValue(nowNanos)));
            if (highestEntries.size() > limit) {
                highestEntries.remove();
            }
        });
        return highestEntries.stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList()
                .reversed();
    }

    public void removeIdleKeys(long nowNanos) {
        while (!rates.isEmpty() && nowNanos - rates.firstEntry().getValue().updatedAtNanos > retentionNanos) {
            rates.pollFirstEntry();
        }
    }
}
