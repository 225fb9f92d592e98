package dev.wildhearth.simulation;

import java.time.Duration;

/** Pauses a node's process periodically. It leaves alone a pause that another fault has begun. */
final class Throttle {
    private final Simulation simulation;
    private final SimulatedNode node;
    private final Duration runningTime;
    private final Duration stoppedTime;
    private boolean ownsPause;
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
            ownsPause = !node.isPaused();
            node.pause();
            simulation.schedule(stoppedTime, this::startCycle);
        }
    }

    private void resumeNode() {
        if (ownsPause) {
            ownsPause = false;
            node.resume();
        }
    }
}
