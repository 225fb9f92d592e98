package dev.wildhearth.checker.format;

/** The outcome of an edit. Only a client's history uses {@code UNKNOWN}. */
public enum EditStatus {
    SAVED,
    REJECTED,
    EXPIRED,
    UNKNOWN
}
