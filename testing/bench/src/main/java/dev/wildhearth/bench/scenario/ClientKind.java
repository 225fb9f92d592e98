package dev.wildhearth.bench.scenario;

/** Separates the players whose own conduct causes their delays and failures. Limits on those cover only {@link #NORMAL}. */
public enum ClientKind {
    NORMAL,
    SLOW_READER,
    ABUSIVE;

    /** Returns the number under which samples of this kind of a group's players are recorded. */
    @SuppressWarnings("EnumOrdinal") // Declaration order is part of the sample format.
    public int toSampleGroup(int groupIndex, Scenario scenario) {
        return ordinal() * scenario.groups().size() + groupIndex;
    }
}
