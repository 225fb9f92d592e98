package dev.wildhearth.gateway.limit;

/** A rate limit that allows bursts of up to {@code capacity}. It starts full. */
public final class TokenBucket {
    private final double tokensPerNano;
    private final double capacity;
    private double balance;
    private long lastRefillNanos;

    public TokenBucket(double tokensPerSecond, double capacity) {
        this.tokensPerNano = tokensPerSecond / 1e9;
        this.capacity = capacity;
        balance = capacity;
    }

    public double getBalance(long nowNanos) {
        balance = Math.min(capacity, balance + (nowNanos - lastRefillNanos) * tokensPerNano);
        lastRefillNanos = nowNanos;
        return balance;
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
}
