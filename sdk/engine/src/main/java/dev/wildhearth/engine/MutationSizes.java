package dev.wildhearth.engine;

import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;

/** The encoded sizes of mutations, from which an edit's limits and its cost are computed. */
final class MutationSizes {
    /** Upper bound on the encoding of a mutation, not counting its variable-length fields. */
    static final int MAX_FIXED_BYTES = 32;

    private static final int TYPICAL_FIXED_BYTES = 8;
    private static final int MAX_FIXED_ENTITY_BYTES = 48;
    private static final int MAX_SEGMENT_BYTES = 12;
    private static final int MAX_BYTES_PER_CHARACTER = 3;

    private MutationSizes() {}

    static long computeMaxBytes(Mutation.Reversible mutation) {
        return MAX_FIXED_BYTES + computeVariableBytes(mutation);
    }

    static long estimateBytes(Mutation.Reversible mutation) {
        return TYPICAL_FIXED_BYTES + computeVariableBytes(mutation);
    }

    private static long computeVariableBytes(Mutation.Reversible mutation) {
        return switch (mutation) {
            case Mutation.SetCustomData set -> computeEntryBytes(set.key(), set.value());
            case Mutation.SetBlockData set -> computeEntryBytes(set.key(), set.value());
            case Mutation.SetEntityData set -> computeEntryBytes(set.key(), set.value());
            case Mutation.SetMachine set ->
                set.machine()
                        .map(machine -> computeEntryBytes(machine.label(), machine.configuration()))
                        .orElse(0L);
            case Mutation.SetEntity set ->
                set.entity()
                        .map(entity -> MAX_FIXED_ENTITY_BYTES + computeMotionBytes(entity.motion()))
                        .orElse(0L);
            case Mutation.SetEntityMotion set -> computeMotionBytes(set.motion());
            case Mutation.SetBlock _,
                    Mutation.SetSlot _,
                    Mutation.SetContainer _,
                    Mutation.SetBlockUpdate _,
                    Mutation.SetEntityStepTick _,
                    Mutation.SetEntityDeparture _,
                    Mutation.SetEntityVersion _ -> 0;
        };
    }

    private static long computeEntryBytes(String key, byte[] value) {
        return (long) MAX_BYTES_PER_CHARACTER * key.length() + value.length;
    }

    private static long computeMotionBytes(Motion motion) {
        return (long) MAX_SEGMENT_BYTES * motion.segments().size();
    }
}
