package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/**
 * Lets the logins of a mass reconnect precede the reloads of their views. A reload costs the gateway and the stores several
 * times as much as a login, and a reconnecting player still has the chunks, but can save no edit before the login.
 */
public final class LoginBacklog {
    /** Paced moves of 600 players a second keep fewer logins in progress. */
    static final int MIN_BACKLOG_COUNT = 32;

    /** Logins complete in batches, so a backlog counts for this long after it was last seen. */
    static final Duration HOLD_DURATION = Duration.ofMillis(100);

    /** Logins that cannot complete, as when their partition is unavailable, delay a reload by no more than this. */
    static final Duration MAX_DEFERRAL = Duration.ofSeconds(3);

    private final EventLoop loop;
    private int loginCount;
    private long holdEndNanos;

    LoginBacklog(EventLoop loop) {
        this.loop = loop;
    }

    /** Counts a login whose token is valid, until {@link #removeLogin}. */
    public void addLogin() {
        loginCount++;
    }

    public void removeLogin() {
        if (loginCount-- >= MIN_BACKLOG_COUNT) {
            holdEndNanos = loop.getMonotonicNanos() + HOLD_DURATION.toNanos();
        }
    }

    /** Returns the time after which a reload that begins now is no longer deferred. */
    long computeDeferralEndNanos() {
        return loop.getMonotonicNanos() + MAX_DEFERRAL.toNanos();
    }

    boolean hasBacklog(long nowNanos) {
        return loginCount >= MIN_BACKLOG_COUNT || nowNanos < holdEndNanos;
    }
}
