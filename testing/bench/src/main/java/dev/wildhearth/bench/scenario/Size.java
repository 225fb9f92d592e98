package dev.wildhearth.bench.scenario;

/** Selects one side of each {@code {full: A, one_machine: B}} value. */
public enum Size {
    FULL,
    ONE_MACHINE
}
