package dev.wildhearth.chunkstore.storage;

import java.util.ArrayList;
import java.util.List;

/** Passes the results of repairs from the writing thread to the event loop. Thread-safe. */
public final class DamageLog {
    private final List<Damage> unreportedDamage = new ArrayList<>();
    private long repairCount;

    synchronized void recordRepair(List<Damage> damage) {
        unreportedDamage.addAll(damage);
        repairCount++;
    }

    synchronized long getRepairCount() {
        return repairCount;
    }

    synchronized List<Damage> drainDamage() {
        List<Damage> damage = List.copyOf(unreportedDamage);
        unreportedDamage.clear();
        return damage;
    }
}
