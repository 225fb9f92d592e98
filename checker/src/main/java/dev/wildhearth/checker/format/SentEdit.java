package dev.wildhearth.checker.format;

/** An edit that a client sent, first at {@code sentMillis}, and what it had learned by {@code resolvedMillis}. */
public record SentEdit(
        long playerId,
        Permissions permissions,
        long sequenceNumber,
        int actionId,
        byte[] payload,
        EditStatus status,
        long sentMillis,
        long resolvedMillis) {}
