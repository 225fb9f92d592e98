package dev.wildhearth.compare.load;

import java.util.List;

/** Applies one workload to one running system. A failed operation or a wrong answer throws. */
public interface LoadDriver {
    /** Returns the system's version and node counts. */
    String describeDeployment();

    /** Returns the levels to measure. The first is also the warm-up. */
    List<LoadLevel> listLevels();

    /** Runs unmeasured maintenance before a level. */
    default void prepareLevel() throws Exception {}

    /** Sends operations until {@code window} ends, and returns once all are answered. */
    void applyLoad(LoadLevel level, MeasurementWindow window) throws Exception;

    /** Compares the system's state with the operations that it acknowledged. */
    void verifyState() throws Exception;
}
