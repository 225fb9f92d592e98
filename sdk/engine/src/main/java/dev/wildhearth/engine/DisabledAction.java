package dev.wildhearth.engine;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;

/** Rejects every edit before anything is leased for it. */
record DisabledAction(int actionId) implements Rule<byte[], ActionTransaction> {
    @Override
    public byte[] decodePayload(byte[] payload) {
        throw createRejection();
    }

    @Override
    public void apply(byte[] payload, ActionTransaction transaction) {
        throw createRejection();
    }

    private RejectionException createRejection() {
        return new RejectionException("action is disabled: actionId=" + actionId);
    }
}
