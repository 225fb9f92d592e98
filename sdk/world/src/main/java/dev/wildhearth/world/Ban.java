package dev.wildhearth.world;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A player's latest ban or kick. It is custom data of the player record, so it is fenced, replicated and backed up with it.
 *
 * @param endUnixMillis the expected end, which is only displayed; 0 for a kick
 * @param reason shown to the player
 * @param endWorldMillis logins are refused before this world time, which no wall clock affects
 */
public record Ban(long endUnixMillis, boolean suspendsMachines, String reason, long endWorldMillis) {
    /** Rules can neither list nor change the keys with this prefix. */
    public static final String KEY_PREFIX = "wildhearth/ban/";

    public static final long PERMANENT = Long.MAX_VALUE;

    /** Refuses each login of an erased player. A tombstone does not store it, so no unban lifts it. */
    public static final Ban ERASED = new Ban(PERMANENT, false, "this player was erased");

    /** The client id of a record whose connection a ban or kick has ended. No client may use it. */
    public static final long NO_CLIENT_ID = 0;

    private static final int MAX_REASON_LENGTH = 200;
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);
    private static final Duration MAX_DISPLAY_ERROR = Duration.ofSeconds(1);
    private static final String DATA_KEY = KEY_PREFIX + "v1";
    private static final Codec<Ban> CODEC = Codec.of(Codecs.derive(Ban.class)::write, Ban::read);

    public Ban {
        if (reason.length() > MAX_REASON_LENGTH) {
            throw new IllegalArgumentException(
                    "reason is too long: length=%d limit=%d".formatted(reason.length(), MAX_REASON_LENGTH));
        }
    }

    /** Creates a request, or a ban of a world whose time is the Unix time. */
    public Ban(long endUnixMillis, boolean suspendsMachines, String reason) {
        this(endUnixMillis, suspendsMachines, reason, endUnixMillis);
    }

    public static Ban createKick(String reason) {
        return new Ban(0, false, reason);
    }

    /** Returns the end of a ban that starts at {@code nowUnixMillis}. A null {@code duration} is permanent. */
    public static long computeEnd(long nowUnixMillis, @Nullable Duration duration) {
        if (duration == null) {
            return PERMANENT;
        }
        if (!duration.isPositive() || duration.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException("duration must be positive and at most 100 years: duration=" + duration);
        }
        return nowUnixMillis + duration.toMillis();
    }

    /** The custom data of {@code player} must be loaded. */
    public static Optional<Ban> readFrom(Resource player) {
        byte[] value = player.getCustomValue(DATA_KEY);
        return value.length == 0 ? Optional.empty() : Optional.of(CODEC.decode(value));
    }

    public static Mutation createMutation(Optional<Ban> ban) {
        return new Mutation.SetCustomData(DATA_KEY, ban.map(CODEC::encode).orElseGet(() -> new byte[0]));
    }

    public boolean isKick() {
        return endUnixMillis == 0;
    }

    public boolean isActiveAt(long worldMillis) {
        return worldMillis < endWorldMillis;
    }

    /** Returns this ban with the world time of {@code endUnixMillis}, given the two clocks' readings at its start. */
    public Ban withWorldEnd(long startUnixMillis, long startWorldMillis) {
        return hasDuration()
                ? new Ban(endUnixMillis, suspendsMachines, reason, endUnixMillis - startUnixMillis + startWorldMillis)
                : new Ban(endUnixMillis, suspendsMachines, reason);
    }

    /** Returns this ban with a later displayed end if an outage has delayed its end. */
    public Ban withExpectedEnd(long nowUnixMillis, long nowWorldMillis) {
        long expectedEndMillis = endWorldMillis - nowWorldMillis + nowUnixMillis;
        return hasDuration() && expectedEndMillis - endUnixMillis > MAX_DISPLAY_ERROR.toMillis()
                ? new Ban(expectedEndMillis, suspendsMachines, reason, endWorldMillis)
                : this;
    }

    public Ban withoutReason() {
        return new Ban(endUnixMillis, suspendsMachines, "", endWorldMillis);
    }

    public boolean hasDuration() {
        return !isKick() && endUnixMillis != PERMANENT;
    }

    /** A ban of release 0.3.0 or earlier has no world time. An upgraded world's time starts from the Unix time. */
    private static Ban read(ByteReader reader) {
        long endUnixMillis = reader.readLong();
        return new Ban(
                endUnixMillis,
                reader.readBoolean(),
                reader.readString(),
                reader.hasRemaining() ? reader.readLong() : endUnixMillis);
    }
}
