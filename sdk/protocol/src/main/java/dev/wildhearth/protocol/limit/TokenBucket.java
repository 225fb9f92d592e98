package dev.wildhearth.protocol.limit;

import dev.wildhearth.protocol.RateLimit;

/** A rate limit that allows bursts of up to {@code capacity}. It starts full. */
public final class TokenBucket {
    private final double tokensPerSecond;
    private final double tokensPerNano;
    private final double capacity;
    private double balance;
    private long lastRefillNanos;

    public TokenBucket(double tokensPerSecond, double capacity) {
        this.tokensPerSecond = tokensPerSecond;
        this.tokensPerNano = tokensPerSecond / 1e9;
        this.capacity = capacity;
        balance = capacity;
    }

    /** Returns a bucket that has the state {@code limit} at {@code nowNanos}, less {@code marginTokens}. Its
     * capacity is the larger of the burst and the available tokens. */
    public static TokenBucket fromMessage(RateLimit limit, double marginTokens, long nowNanos) {
        var bucket =
                new TokenBucket(limit.getPerSecond(), Math.max(limit.getBurst(), limit.getAvailable()) - marginTokens);
        bucket.balance = limit.getAvailable() - marginTokens;
        bucket.lastRefillNanos = nowNanos;
        return bucket;
    }

    public RateLimit toMessage(long nowNanos) {
        return RateLimit.newBuilder()
                .setPerSecond(tokensPerSecond)
                .setBurst(capacity)
                .setAvailable(getBalance(nowNanos))
                .build();
    }

    public double getCapacity() {
        return capacity;
    }

    public double getBalance(long nowNanos) {
        balance = Math.min(capacity, balance + takeRefill(nowNanos));
        return balance;
    }

    /** Returns the time until the balance reaches {@code tokenCount}, which must not exceed the capacity. */
    public long computeWaitNanos(double tokenCount, long nowNanos) {
        return (long) Math.ceil(Math.max(0, tokenCount - getBalance(nowNanos)) / tokensPerNano);
    }

    /** Takes {@code tokenCount} tokens, even if that makes the balance negative. */
    public void consume(double tokenCount) {
        balance -= tokenCount;
    }

    public boolean tryConsume(double tokenCount, long nowNanos) {
        if (getBalance(nowNanos) < tokenCount) {
            return false;
        }
        consume(tokenCount);
        return true;
    }

    /**
     * Takes {@code tokenCount} tokens that were used at unknown times since the last refill. The refill of that whole
     * interval pays for them, and they lower the balance to no less than {@code -capacity}.
     */
    public void consumeSinceLastRefill(long tokenCount, long nowNanos) {
        balance = Math.clamp(balance + takeRefill(nowNanos) - tokenCount, Math.min(balance, -capacity), capacity);
    }

    /** Lowers the balance to {@code capacityFraction} of the capacity plus the refill of {@code refillSeconds}. */
    public void limitBalance(double capacityFraction, double refillSeconds, long nowNanos) {
        balance = Math.min(getBalance(nowNanos), capacityFraction * capacity + refillSeconds * tokensPerSecond);
    }

    /** Adds only {@code fraction} of the tokens that have accrued since the last refill. */
    public void refillPartially(double fraction, long nowNanos) {
        balance = Math.min(capacity, balance + fraction * takeRefill(nowNanos));
    }

    private double takeRefill(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - lastRefillNanos);
        lastRefillNanos = nowNanos;
        return elapsedNanos * tokensPerNano;
    }
}
