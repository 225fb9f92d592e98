package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.ViewAllowance;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.world.PlayerRecord;

/**
 * One player's rate limits at this gateway. They outlast connections, and they count what the player did elsewhere:
 * the player record's epoch and last sequence number count all logins and edits in the cluster, so each login is
 * charged their advance since this gateway last read them. See journal/design/gateway-limits.md.
 */
final class PlayerLimits {
    static final int LOGINS_PER_SECOND = 1;
    static final int LOGIN_BURST = 10;
    static final int QUERIES_PER_SECOND = 20;

    private static final int REQUEST_BURST_SECONDS = 4;
    private static final int MIN_REQUEST_BURST = 1024;

    // What a player who was last at another gateway starts with: fractions of a burst, for a move or a reconnection.
    private static final double ARRIVAL_EDIT_FRACTION = 1.0 / 16;
    private static final double ARRIVAL_FRACTION = 0.25;

    // How much of the time since the player's last login or saved position counts as unused.
    private static final double IDLE_FRACTION = 0.05;
    private static final double IDLE_VIEW_FRACTION = 0.5;

    private final GatewaySettings settings;

    /** Verified tokens at this gateway, including those whose login is refused or never commits. */
    private final TokenBucket loginAttempts = new TokenBucket(2 * LOGINS_PER_SECOND, 2 * LOGIN_BURST);

    /** Committed logins at all gateways. */
    private final TokenBucket logins = new TokenBucket(LOGINS_PER_SECOND, LOGIN_BURST);

    private final TokenBucket queries = new TokenBucket(QUERIES_PER_SECOND, 2 * QUERIES_PER_SECOND);
    private final TokenBucket edits;
    private final TokenBucket requests;
    private final TokenBucket viewBytes;

    /** The logins up to this epoch have been charged, or -1 before the record is first read. */
    private long chargedEpoch = -1;

    /** The edits up to this sequence number have been charged. */
    private long chargedSequenceNumber;

    PlayerLimits(GatewaySettings settings) {
        this.settings = settings;
        edits = new TokenBucket(
                settings.maxEditsPerSecond(), Math.max(2 * EditWindow.SIZE, settings.maxEditsPerSecond()));
        double requestRate = (double) settings.maxRequestsPerSecond() + settings.maxEditsPerSecond();
        requests = new TokenBucket(requestRate, Math.max(MIN_REQUEST_BURST, requestRate * REQUEST_BURST_SECONDS));
        viewBytes = ViewAllowance.createBucket(settings.views());
    }

    void chargeLoginAttempt(long nowNanos) throws RefusalException {
        requireLoginToken(loginAttempts, nowNanos);
        loginAttempts.consume(1);
    }

    /** Refuses a login that is over a limit. Otherwise sets the allowance with which its connection starts. */
    void admitLogin(PlayerRecord playerRecord, long nowNanos, long nowUnixMillis) throws RefusalException {
        boolean wasElsewhere = playerRecord.getEpoch() > chargedEpoch;
        chargeRecord(playerRecord, nowNanos);
        checkLogin(nowNanos);
        if (wasElsewhere) {
            playerRecord
                    .getTravelOrigin()
                    .ifPresent(origin -> limitBursts(nowUnixMillis - origin.unixMillis(), nowNanos));
        }
    }

    /** Charges the logins and edits in {@code playerRecord} that are not charged yet. */
    void chargeRecord(PlayerRecord playerRecord, long nowNanos) {
        if (chargedEpoch >= 0) {
            long loginCount = Math.max(0, playerRecord.getEpoch() - chargedEpoch);
            logins.consumeSinceLastRefill(loginCount, nowNanos);
            edits.consumeSinceLastRefill(
                    Math.max(0, playerRecord.getLastSequenceNumber() - chargedSequenceNumber), nowNanos);
            // No record counts these two, so the elapsed time is shared among the connections that it includes.
            requests.refillPartially(1.0 / (loginCount + 1), nowNanos);
            viewBytes.refillPartially(1.0 / (loginCount + 1), nowNanos);
        }
        chargedEpoch = Math.max(chargedEpoch, playerRecord.getEpoch());
        chargedSequenceNumber = Math.max(chargedSequenceNumber, playerRecord.getLastSequenceNumber());
    }

    /** Refuses a login that is over the rate, or whose connection would start with under half of the request burst. */
    private void checkLogin(long nowNanos) throws RefusalException {
        requireLoginToken(logins, nowNanos);
        if (requests.getBalance(nowNanos) < requests.getCapacity() / 2) {
            throw createRequestRefusal(nowNanos);
        }
    }

    boolean tryChargeRequests(int requestCount, long nowNanos) {
        return requests.tryConsume(requestCount, nowNanos);
    }

    /** Returns a refusal that tells the client when the request limit admits its next login. */
    RefusalException createRequestRefusal(long nowNanos) {
        return RefusalException.createRateLimited(
                describeRequestLimit(), requests.computeWaitNanos(requests.getCapacity() / 2, nowNanos));
    }

    boolean tryChargeEdit(long sequenceNumber, long nowNanos) {
        if (!edits.tryConsume(1, nowNanos)) {
            return false;
        }
        chargedSequenceNumber = Math.max(chargedSequenceNumber, sequenceNumber);
        return true;
    }

    /** Charges what an edit cost its worker beyond a plain edit. Later edits wait until the debt is paid. */
    void chargeExtraCost(int editCount) {
        edits.consume(editCount);
    }

    /** Loads the buckets that each edit uses into the processor's cache. The result is meaningless. */
    long prefetchBuckets() {
        return (long) (edits.getCapacity() + requests.getCapacity());
    }

    TokenBucket getQueryBucket() {
        return queries;
    }

    TokenBucket getViewBucket() {
        return viewBytes;
    }

    void addLimits(Welcome.Builder welcome, long nowNanos) {
        welcome.setEditLimit(edits.toMessage(nowNanos)).setRequestLimit(requests.toMessage(nowNanos));
    }

    String describeRequestLimit() {
        return "too many requests: max_requests_per_second=" + settings.maxRequestsPerSecond();
    }

    /** The other gateway's bursts may be spent, so changing gateways must not grant new ones. */
    private void limitBursts(long originAgeMillis, long nowNanos) {
        double idleSeconds = Math.max(0, originAgeMillis / 1e3 - TravelAllowance.BURST_SECONDS);
        edits.limitBalance(ARRIVAL_EDIT_FRACTION, IDLE_FRACTION * idleSeconds, nowNanos);
        requests.limitBalance(ARRIVAL_FRACTION, IDLE_FRACTION * idleSeconds, nowNanos);
        queries.limitBalance(ARRIVAL_FRACTION, IDLE_FRACTION * idleSeconds, nowNanos);
        viewBytes.limitBalance(ARRIVAL_FRACTION, IDLE_VIEW_FRACTION * idleSeconds, nowNanos);
    }

    private static void requireLoginToken(TokenBucket bucket, long nowNanos) throws RefusalException {
        long waitNanos = bucket.computeWaitNanos(1, nowNanos);
        if (waitNanos > 0) {
            throw RefusalException.createRateLimited(
                    "too many logins: limit_per_second=%d burst=%d".formatted(LOGINS_PER_SECOND, LOGIN_BURST),
                    waitNanos);
        }
    }
}
