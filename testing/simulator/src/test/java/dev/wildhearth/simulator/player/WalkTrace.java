package dev.wildhearth.simulator.player;

import dev.wildhearth.simulation.Simulation;

/** Prints the events of a {@link RandomWalk} if the property {@code positions.trace} is its player index. */
public record WalkTrace(Simulation simulation, int playerIndex) {
    private static final int TRACED_INDEX = Integer.getInteger("positions.trace", -1);

    public void addEvent(String name, Object value) {
        if (playerIndex == TRACED_INDEX) {
            System.out.printf(
                    "%.3f %s %.400s%n",
                    simulation.getNowNanos() / 1e9, name, value.toString().replaceAll("\\s+", " "));
        }
    }
}
