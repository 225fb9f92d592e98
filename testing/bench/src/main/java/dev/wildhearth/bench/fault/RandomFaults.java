package dev.wildhearth.bench.fault;

import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws a sequence of faults, each of which the promises tolerate once the previous one is repaired. */
public final class RandomFaults {
    private static final double MIN_GAP_SECONDS = 6;
    private static final double MAX_GAP_SECONDS = 12;
    private static final double MAX_DURATION_SECONDS = 5;
    private static final List<Role> REPLICATED_ROLES = List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE);
    private static final List<Fault.Selection> SINGLE_SELECTIONS =
            List.of(Fault.Selection.LEADER, Fault.Selection.RANDOM);

    /** Adding a type here would change the faults of every seed. */
    private static final List<Fault.Type> TYPES =
            List.copyOf(EnumSet.range(Fault.Type.KILL, Fault.Type.ROLLING_RESTART));

    private RandomFaults() {}

    public static List<Fault> drawFaults(long seed, Scenario scenario) {
        var random = new SplittableRandom(seed);
        var faults = new ArrayList<Fault>();
        double timeSeconds = random.nextDouble(1, MIN_GAP_SECONDS);
        while (timeSeconds + MAX_DURATION_SECONDS < scenario.getDurationSeconds()) {
            double durationSeconds = random.nextDouble(0.5, MAX_DURATION_SECONDS);
            Fault.Type type = drawElement(TYPES, random);
            faults.add(new Fault(
                    type,
                    timeSeconds,
                    durationSeconds,
                    false,
                    drawTarget(type, random),
                    drawElement(List.of(Fault.Damage.values()), random),
                    random.nextDouble(20, 500),
                    random.nextDouble(-600_000, 600_000),
                    drawElement(List.of(Fault.Direction.values()), random),
                    random.nextBoolean() ? Fault.SERVER_ROLES : List.of(drawElement(Fault.SERVER_ROLES, random)),
                    random.nextBoolean(),
                    1,
                    0,
                    Fault.DutyCycle.NONE));
            timeSeconds += durationSeconds + random.nextDouble(MIN_GAP_SECONDS, MAX_GAP_SECONDS);
        }
        return faults;
    }

    private static Fault.Target drawTarget(Fault.Type type, RandomGenerator random) {
        boolean isDiskFault = type.losesData() || type == Fault.Type.DISK_FULL || type == Fault.Type.SLOW_DISK;
        if (!isDiskFault && type != Fault.Type.ROLLING_RESTART && random.nextInt(5) == 0) {
            return new Fault.Target(Fault.SERVER_ROLES, Integer.MAX_VALUE, Fault.Selection.RANDOM_ZONE);
        }
        return new Fault.Target(
                List.of(drawElement(isDiskFault ? REPLICATED_ROLES : Fault.SERVER_ROLES, random)),
                1,
                drawElement(SINGLE_SELECTIONS, random));
    }

    static <T> T drawElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
