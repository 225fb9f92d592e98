package dev.wildhearth.simulator.fault;

/**
 * A fault that is in force.
 *
 * @param target the affected nodes and the fault's parameters, for the trace
 * @param reversal ends the fault, and any overlapping fault of the same kind on the same target
 */
public record Fault(String target, Runnable reversal) {
    /** Returns a fault that needs no reversal. */
    static Fault ofEvent(String target) {
        return new Fault(target, () -> {});
    }
}
