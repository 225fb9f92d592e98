package dev.wildhearth.checker.format;

import dev.wildhearth.codec.Tag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The faults of a run, on the clock of its histories. An outage starts once it is in force and ends before its reversal
 * begins, so that everything inside it really happened under the fault. Thread-safe.
 */
public final class FaultTimeline {
    /** A fault from {@code startMillis} to {@code endMillis}. Nodes have names such as {@code worker-3}. */
    public sealed interface Fault {
        long startMillis();

        long endMillis();
    }

    /** The node was down or paused. */
    @Tag(1)
    public record NodeOutage(String node, long startMillis, long endMillis) implements Fault {}

    /** Nothing that {@code sender} sent reached {@code receiver}. */
    @Tag(2)
    public record LinkOutage(String sender, String receiver, long startMillis, long endMillis) implements Fault {}

    /** The node's wall clock was wrong, so its timestamps cannot be compared with the timeline. */
    @Tag(3)
    public record ClockStep(String node, long startMillis, long endMillis) implements Fault {}

    /** The node's clocks ran at a wrong rate, so the durations that it measured are wrong too. */
    @Tag(4)
    public record ClockDrift(String node, long startMillis, long endMillis) implements Fault {}

    private final List<Fault> faults = new ArrayList<>();

    public synchronized void addNodeOutage(String node, long startMillis, long endMillis) {
        faults.add(new NodeOutage(node, startMillis, endMillis));
    }

    public synchronized void addLinkOutage(String sender, String receiver, long startMillis, long endMillis) {
        faults.add(new LinkOutage(sender, receiver, startMillis, endMillis));
    }

    public synchronized void addClockStep(String node, long startMillis, long endMillis) {
        faults.add(new ClockStep(node, startMillis, endMillis));
    }

    public synchronized void addClockDrift(String node, long startMillis, long endMillis) {
        faults.add(new ClockDrift(node, startMillis, endMillis));
    }

    public synchronized void writeTo(Path directory) {
        EvidenceWriter.writeRecords(directory.resolve(EvidenceFiles.FAULT_TIMELINE), Fault.class, faults);
    }
}
