package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.storage.CorruptionException;
import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.storage.StoreIdentity;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What a store finds in its database at start-up: the intact copies, and the damage that is not repaired yet. */
record StoredState(List<Partition> partitions, List<Damage> damage) {
    /** Blocks, and repairs the corruption that it meets. */
    static StoredState readFrom(RowStore rows, WorldSettings world) throws IOException {
        for (int repairCount = 0; ; repairCount++) {
            try {
                return readOnce(rows, world);
            } catch (CorruptionException e) {
                if (repairCount == Storage.MAX_REPAIRS_PER_READ) {
                    throw e;
                }
                rows.repairDatabase(e);
            }
        }
    }

    private static StoredState readOnce(RowStore rows, WorldSettings world) throws IOException {
        StoreIdentity.verifyIdentity(rows, world);
        // The rows below include all damage that was found so far.
        rows.drainDamage();
        var state = new StoredState(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < world.partitionCount(); index++) {
            List<Damage> damage = Damage.readAll(rows, index);
            state.damage.addAll(damage);
            if (damage.stream().noneMatch(Damage::invalidatesCopy)) {
                try {
                    Partition.readFrom(rows, index).ifPresent(state.partitions::add);
                } catch (DecodingException e) {
                    // Every start finds this again, so it needs no row.
                    state.damage.add(new Damage.Copy(index, "a row cannot be decoded: cause=" + e.getMessage()));
                }
            }
        }
        return state;
    }
}
