package dev.wildhearth.engine;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.Teleport;
import dev.wildhearth.world.undo.UndoKeys;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A rule's access to one resource's custom data. */
record CustomDataAccess(WorkingSet workingSet, Resource resource) implements CustomData {
    @Override
    public byte[] getValue(String key) {
        workingSet.countAccess();
        return resource.getCustomValue(key);
    }

    @Override
    public void setValue(String key, byte[] value) {
        requireValidUnicode(key);
        rejectUndoKey(key);
        if (key.startsWith(QuotaLedger.KEY_PREFIX)) {
            throw new RejectionException("custom data key is reserved: prefix=" + QuotaLedger.KEY_PREFIX);
        }
        if (key.equals(Teleport.DATA_KEY) || key.equals(PlayerRecord.SESSION_KEY)) {
            throw new RejectionException("custom data key is reserved: key=" + key);
        }
        if (value.length > PlayerRecord.MAX_PUBLIC_STATE_BYTES && key.equals(PlayerRecord.PUBLIC_STATE_KEY)) {
            throw new RejectionException("public state is too large: sizeBytes=%d maxBytes=%d"
                    .formatted(value.length, PlayerRecord.MAX_PUBLIC_STATE_BYTES));
        }
        if (key.startsWith(Ban.KEY_PREFIX)) {
            throw new RejectionException("custom data key is reserved: prefix=" + Ban.KEY_PREFIX);
        }
        workingSet.applyMutation(resource, new Mutation.SetCustomData(key, value.clone()));
    }

    @Override
    public List<String> listKeys(String prefix) {
        workingSet.countAccess();
        List<String> keys = resource.listCustomKeys(prefix);
        keys.removeIf(key -> key.startsWith(Ban.KEY_PREFIX)
                || key.startsWith(UndoKeys.PREFIX)
                || key.equals(Teleport.DATA_KEY)
                || key.equals(PlayerRecord.SESSION_KEY)
                || key.startsWith(QuotaLedger.KEY_PREFIX));
        return keys;
    }

    static void rejectUndoKey(String key) {
        if (key.startsWith(UndoKeys.PREFIX)) {
            throw new RejectionException("custom data key is reserved: prefix=" + UndoKeys.PREFIX);
        }
    }

    /** An unpaired surrogate would be stored as another key than the cached one. */
    static void requireValidUnicode(String key) {
        if (!isValidUnicode(key)) {
            throw new RejectionException("custom data key is not valid Unicode");
        }
    }

    private static boolean isValidUnicode(String key) {
        for (int index = 0; index < key.length(); index++) {
            if (Character.isSurrogate(key.charAt(index))) {
                return StandardCharsets.UTF_8.newEncoder().canEncode(key);
            }
        }
        return true;
    }
}
