package dev.wildhearth.world;

import java.util.Optional;

/**
 * The bytes that a mutation stores for a rule, which may be a player's personal data. They are empty for a removal.
 *
 * @param key for a machine's configuration, a reserved key that no block data has
 */
public record RuleValue(String key, byte[] bytes) {
    private static final String CONFIGURATION_KEY = "wildhearth/machine";
    private static final byte[] ABSENT = {};

    /** It has no default case, so that each new mutation needs a decision on erasures. */
    public static Optional<RuleValue> findIn(Mutation.Reversible mutation) {
        return switch (mutation) {
            case Mutation.SetCustomData set -> Optional.of(new RuleValue(set.key(), set.value()));
            case Mutation.SetBlockData set -> Optional.of(new RuleValue(set.key(), set.value()));
            case Mutation.SetEntityData set -> Optional.of(new RuleValue(set.key(), set.value()));
            case Mutation.SetMachine set ->
                Optional.of(new RuleValue(
                        CONFIGURATION_KEY,
                        set.machine().map(Machine::configuration).orElse(ABSENT)));
            case Mutation.SetBlock _,
                    Mutation.SetSlot _,
                    Mutation.SetContainer _,
                    Mutation.SetBlockUpdate _,
                    Mutation.SetEntity _,
                    Mutation.SetEntityMotion _,
                    Mutation.SetEntityStepTick _,
                    Mutation.SetEntityDeparture _,
                    Mutation.SetEntityVersion _ -> Optional.empty();
        };
    }

    /** Returns {@code mutation} without the bytes of {@link #findIn}. */
    public static Mutation.Reversible removeFrom(Mutation.Reversible mutation) {
        return switch (mutation) {
            case Mutation.SetCustomData set -> new Mutation.SetCustomData(set.key(), ABSENT);
            case Mutation.SetBlockData set -> new Mutation.SetBlockData(set.blockIndex(), set.key(), ABSENT);
            case Mutation.SetEntityData set -> new Mutation.SetEntityData(set.entityKey(), set.key(), ABSENT);
            case Mutation.SetMachine set ->
                new Mutation.SetMachine(
                        set.blockIndex(),
                        set.machine()
                                .map(machine ->
                                        new Machine(machine.ruleId(), machine.label(), machine.schedule(), ABSENT)));
            case Mutation.SetBlock _,
                    Mutation.SetSlot _,
                    Mutation.SetContainer _,
                    Mutation.SetBlockUpdate _,
                    Mutation.SetEntity _,
                    Mutation.SetEntityMotion _,
                    Mutation.SetEntityStepTick _,
                    Mutation.SetEntityDeparture _,
                    Mutation.SetEntityVersion _ -> mutation;
        };
    }
}
