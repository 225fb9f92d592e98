package dev.wildhearth.simulation;

import java.time.Duration;

/** Pauses a node's process periodically. It leaves alone a pause that another fault has begun, before or during its own. */
final class Throttle {
    private final Simulation simulation;
    private final SimulatedNode node;
    private final Duration runningTime;
    private final Duration stoppedTime;
    /** The node's pause count at the start of this throttle's pause, or 0 if it has none. */
    private long pauseNumber;

    private boolean hasEnded;

    Throttle(Simulation simulation, SimulatedNode node, Duration runningTime, Duration stoppedTime) {
        this.simulation = simulation;
        this.node = node;
        this.runningTime = runningTime;
        this.stoppedTime = stoppedTime;
        startCycle();
    }

    void end() {
        hasEnded = true;
        resumeNode();
    }

    private void startCycle() {
        resumeNode();
        simulation.schedule(runningTime, this::pauseNode);
    }

    private void pauseNode() {
        if (!hasEnded) {
            if (!node.isPaused()) {
                node.pause();
                pauseNumber = node.getPauseCount();
            }
            simulation.schedule(stoppedTime, this::startCycle);
        }
    }

    private void resumeNode() {
        if (pauseNumber == node.getPauseCount()) {
            node.resume();
        }
        pauseNumber = 0;
    }
}
