package dev.wildhearth.launcher.plugin;

/**
 * The start of a version of the plug-ins.
 *
 * @param rolloutNumber 0 for jars that were installed without a deployment
 * @param wallClockMillis when a worker first ran the version or a lock replica saw its rollout complete, by that node's clock; 0 if unknown
 */
public record PluginActivation(long rolloutNumber, String version, long wallClockMillis) {
    /** Returns whether the current rollout excludes this activation. A restore or a rollback of disks reuses numbers. */
    public boolean conflictsWithRollout(long currentNumber, String currentVersion) {
        return rolloutNumber > currentNumber || (rolloutNumber == currentNumber && !version.equals(currentVersion));
    }
}
