package dev.wildhearth.engine;

/**
 * The time that the plug-in calls of one thread's current edit have used, in the unit of the code that times them. It
 * covers the edit's preparation and its current run, which can share one task of the event loop.
 */
public final class RuleTimeAccount {
    private static final ThreadLocal<RuleTimeAccount> CURRENT = ThreadLocal.withInitial(RuleTimeAccount::new);

    private int usedUnits;

    private RuleTimeAccount() {}

    public static RuleTimeAccount getCurrent() {
        return CURRENT.get();
    }

    public int getUsedUnits() {
        return usedUnits;
    }

    public void setUsedUnits(int newUsedUnits) {
        usedUnits = newUsedUnits;
    }
}
