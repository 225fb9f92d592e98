package dev.wildhearth.worker;

import dev.wildhearth.engine.RuleRegistry;
import java.util.Optional;

/** Provides the versions of the plug-ins that rollouts activate. Its methods run on the event loop. */
public interface RuleSource {
    /** Returns the rules of {@code version} if they are loaded. Otherwise it keeps trying to load them. */
    Optional<RuleRegistry> requestRules(String version);

    /** The worker runs {@code version} from now on. */
    default void onActivated(long rolloutNumber, String version) {}

    /** The lock service has confirmed that no version was deployed. */
    default void onNoRollout() {}
}
