package dev.wildhearth.commitlog;

/** Decides which guards pass. It is a parameter so that a test can show that a weaker policy is detected. */
public interface GuardPolicy {
    GuardPolicy STRICT = decision -> decision == Decision.CURRENT;

    /** The result of comparing a guard with its resource's fence entry. */
    enum Decision {
        CURRENT,
        SESSION_ENDED,
        NO_FENCE_ENTRY,
        TOKEN_MISMATCH,
        VERSION_MISMATCH
    }

    boolean isAccepted(Decision decision);
}
