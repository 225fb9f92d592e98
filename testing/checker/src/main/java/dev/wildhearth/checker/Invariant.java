package dev.wildhearth.checker;

import java.util.Locale;

/** The properties that every run must have. */
public enum Invariant {
    /** All files that the other checks need are present and readable. */
    COMPLETE_EVIDENCE,
    /** Every outcome that a client received is stored. */
    DURABILITY,
    /** No edit is applied twice, out of order or without having been sent. */
    EXACTLY_ONCE,
    /** A saved edit has all the effects of its action, and no others. */
    ATOMICITY,
    /** A rejected or expired edit has no effect. */
    REJECTED_NOT_APPLIED,
    /** Item totals change only as the actions define, and no unique item exists twice. */
    ITEM_CONSERVATION,
    /** From its spawn to its removal, an entity is in exactly one chunk at every position. No id is used twice. */
    ENTITY_UNIQUENESS,
    /** Each resource has one history, the same on all replicas. */
    SINGLE_HISTORY,
    /** Every write has a token that was granted for its resource, and none follows a higher one. */
    FENCING,
    /** Tokens only increase, and no two leases on a resource overlap. */
    LEASE_EXCLUSION,
    /** No lease is granted or extended without a majority of lock replicas. */
    LOCK_MAJORITY,
    /** A worker that is cut off from that majority saves no edit that reaches it during the cut. */
    NO_ISOLATED_SAVES,
    /** No version that a viewer observes decreases. */
    MONOTONIC_VIEWS,
    /** Everything that a viewer is shown equals a saved version. */
    NO_UNSAVED_VIEWS,
    /** After the load stops, every viewer holds the stored contents. */
    CONVERGENCE;

    /** Returns the name in reports. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
