package dev.wildhearth.lock.planner;

import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The inputs of the next plan, in arrival order. It keeps each sender's latest ones, so a slow planner cannot fill the heap. */
public final class PlanInputQueue {
    static final int MAX_INPUTS_PER_SENDER = 4;

    private final Object2IntOpenHashMap<NodeId> countsBySender = new Object2IntOpenHashMap<>();
    private final List<PlanInput> inputs = new ArrayList<>();

    public void addInput(PlanInput input) {
        if (countsBySender.addTo(input.sender(), 1) >= MAX_INPUTS_PER_SENDER) {
            int oldestIndex = 0;
            while (!inputs.get(oldestIndex).sender().equals(input.sender())) {
                oldestIndex++;
            }
            inputs.remove(oldestIndex);
        }
        inputs.add(input);
    }

    public List<PlanInput> takeInputs() {
        List<PlanInput> takenInputs = List.copyOf(inputs);
        inputs.clear();
        countsBySender.clear();
        return takenInputs;
    }
}
