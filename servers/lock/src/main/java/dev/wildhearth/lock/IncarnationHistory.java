package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockWitness;
import java.util.ArrayList;
import java.util.List;

/** Replicated: the incarnations whose commands the state includes. Commands of earlier releases belong to none. */
final class IncarnationHistory {
    private static final int MAX_INCARNATION_COUNT = 4096;
    private static final int WITNESS_INCARNATION_COUNT = 8;

    /** The last element is the current incarnation. */
    private final List<LockWitness.Incarnation> incarnations = new ArrayList<>();

    void startIncarnation(long id) {
        incarnations.add(new LockWitness.Incarnation(id, 0));
        incarnations
                .subList(0, Math.max(0, incarnations.size() - MAX_INCARNATION_COUNT))
                .clear();
    }

    void countCommand() {
        if (!incarnations.isEmpty()) {
            LockWitness.Incarnation current = incarnations.removeLast();
            incarnations.add(new LockWitness.Incarnation(current.id(), current.commandCount() + 1));
        }
    }

    boolean includesWitness(LockWitness witness) {
        return witness.isIncludedIn(incarnations);
    }

    /** Makes {@link #listLatest} include {@code witness}. Requires a current incarnation. */
    void addWitness(LockWitness witness) {
        if (!witness.isIncludedIn(listLatest())) {
            incarnations.add(incarnations.size() - 1, witness.incarnations().getLast());
        }
    }

    List<LockWitness.Incarnation> listLatest() {
        return List.copyOf(incarnations.subList(
                Math.max(0, incarnations.size() - WITNESS_INCARNATION_COUNT), incarnations.size()));
    }

    List<LockWitness.Incarnation> toImage() {
        return List.copyOf(incarnations);
    }

    void restoreImage(List<LockWitness.Incarnation> image) {
        incarnations.clear();
        incarnations.addAll(image);
    }
}
