package dev.wildhearth.cluster.store;

import java.io.IOException;

/**
 * A read needs audit records that a store has fetched from a peer and has not confirmed yet. A majority read fails with it only
 * while another of the partition's stores, without which they cannot be confirmed, is unavailable.
 */
public final class UnconfirmedRecordsException extends IOException {
    private static final long serialVersionUID = 1;

    public UnconfirmedRecordsException(String message) {
        super(message);
    }
}
