package dev.wildhearth.bench.model;

import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Phase;
import java.util.List;
import java.util.random.RandomGenerator;

/** The times of one player's edits. They depend on no reply, so the load is open loop. */
public final class ArrivalSchedule {
    private final List<Phase> phases;
    private final Group group;
    private final RandomGenerator random;
    private final double editsPerSecond;

    private int phaseIndex;
    private double timeSeconds;

    /** The integral of the rate that remains until the next arrival. */
    private double remainingIntensity;

    private boolean isOn = true;
    private double toggleSeconds = Double.POSITIVE_INFINITY;

    public ArrivalSchedule(List<Phase> phases, Group group, RandomGenerator random) {
        this.phases = phases;
        this.group = group;
        this.random = random;
        Group.Arrivals arrivals = group.arrivals();
        editsPerSecond = arrivals.process() == Group.ArrivalProcess.NONE
                ? 0
                : arrivals.editsPerSecond().drawValue(random);
        if (arrivals.process() == Group.ArrivalProcess.ON_OFF) {
            startPeriod(
                    random.nextDouble(arrivals.meanOnSeconds() + arrivals.meanOffSeconds()) < arrivals.meanOnSeconds());
        }
        if (arrivals.process() == Group.ArrivalProcess.PERIODIC) {
            remainingIntensity = arrivals.isSynchronized() ? 0 : random.nextDouble();
        } else {
            remainingIntensity = random.nextExponential();
        }
    }

    /** Returns the time of the next edit, which is infinite after the last phase. */
    public double drawNextSeconds() {
        while (phaseIndex < phases.size()) {
            Phase phase = phases.get(phaseIndex);
            double rate = isOn ? editsPerSecond * phase.getOverride(group).rateMultiplier() : 0;
            double rateChangeSeconds = Math.min(toggleSeconds, phase.getEndSeconds());
            if (rate > 0 && timeSeconds + remainingIntensity / rate < rateChangeSeconds) {
                timeSeconds += remainingIntensity / rate;
                remainingIntensity =
                        group.arrivals().process() == Group.ArrivalProcess.PERIODIC ? 1 : random.nextExponential();
                return timeSeconds;
            }
            remainingIntensity = Math.max(0, remainingIntensity - rate * (rateChangeSeconds - timeSeconds));
            timeSeconds = rateChangeSeconds;
            if (timeSeconds >= phase.getEndSeconds()) {
                phaseIndex++;
            } else {
                startPeriod(!isOn);
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    private void startPeriod(boolean isOnPeriod) {
        isOn = isOnPeriod;
        toggleSeconds = timeSeconds
                + random.nextExponential()
                        * (isOn
                                ? group.arrivals().meanOnSeconds()
                                : group.arrivals().meanOffSeconds());
    }
}
