package dev.wildhearth.gateway.admission;

/** The client instance that sent a hello, by its {@code client_id} and {@code resume}. */
public record LoginClient(long clientId, boolean hasSession) {
    /** An instance starts with a random id, and adds 1 for each hello until its first welcome. */
    private static final long MAX_ID_DISTANCE = 1 << 20;

    public boolean isSameInstance(LoginClient other) {
        long distance = clientId - other.clientId;
        return distance >= -MAX_ID_DISTANCE && distance <= MAX_ID_DISTANCE;
    }
}
