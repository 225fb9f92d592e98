package dev.wildhearth.protocol.auth;

/** The player ids of the console's guests. Only the built-in issuer may sign tokens for them. */
public final class GuestIds {
    public static final int MAX_GUEST_NUMBER = 999;

    private static final long GUEST_ID_BASE = 4_000_000_000_000_000_000L;

    private GuestIds() {}

    /** {@code guestNumber} is from 1 to {@link #MAX_GUEST_NUMBER}. */
    public static long getPlayerId(int guestNumber) {
        return GUEST_ID_BASE + guestNumber;
    }

    static boolean isGuestId(long playerId) {
        return playerId >= getPlayerId(1) && playerId <= getPlayerId(MAX_GUEST_NUMBER);
    }
}
