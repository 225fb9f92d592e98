package dev.wildhearth.launcher.plugin;

/**
 * A version of the plug-ins that has taken effect.
 *
 * @param rolloutNumber 0 for jars that were installed without a deployment
 */
public record PluginActivation(long rolloutNumber, String version) {
    /** Returns whether the current rollout excludes this activation. A restore or a rollback of disks reuses numbers. */
    public boolean conflictsWithRollout(long currentNumber, String currentVersion) {
        return rolloutNumber > currentNumber || (rolloutNumber == currentNumber && !version.equals(currentVersion));
    }
}
