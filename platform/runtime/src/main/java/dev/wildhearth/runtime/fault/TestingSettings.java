package dev.wildhearth.runtime.fault;

/**
 * The {@code testing} section of the cluster file.
 *
 * @param faultInjection lets the administrator inject faults, and makes every process exit lose unsynced writes. It is
 *     off because faults cost availability; turn it on only in test clusters. See journal/design/runtime.md.
 */
public record TestingSettings(boolean faultInjection) {
    public static final String SECTION = "testing";
    public static final TestingSettings DEFAULTS = new TestingSettings(false);
}
