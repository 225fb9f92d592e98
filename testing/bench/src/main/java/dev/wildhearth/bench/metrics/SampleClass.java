package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.bench.scenario.Limit;
import dev.wildhearth.bench.scenario.Scenario;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** The reporting class of a sample. A sample that belongs to no edit has an empty {@code action}. */
record SampleClass(String group, ClientKind kind, String action, int chunkCount) {
    static final Comparator<SampleClass> ORDER = Comparator.comparing(SampleClass::group)
            .thenComparing(SampleClass::kind)
            .thenComparing(SampleClass::action)
            .thenComparingInt(SampleClass::chunkCount);

    /** Returns the classes without an action, indexed like the groups of samples. */
    static List<SampleClass> listGroups(Scenario scenario) {
        return Stream.of(ClientKind.values())
                .flatMap(kind -> scenario.groups().keySet().stream().map(group -> new SampleClass(group, kind, "", 0)))
                .toList();
    }

    SampleClass withAction(String newAction, int newChunkCount) {
        return new SampleClass(group, kind, newAction, newChunkCount);
    }

    boolean isMachineStep() {
        return action.equals(Action.MACHINE_STEP);
    }

    boolean matchesFilters(Limit limit) {
        return (limit.groups().isEmpty() || limit.groups().contains(group))
                && (limit.actions().isEmpty()
                        || action.isEmpty()
                        || limit.actions().contains(action));
    }

    /** Returns text such as {@code group=town action=trade}. */
    String formatLabel(List<Limit.Dimension> dimensions) {
        var label = new StringJoiner(" ");
        if (dimensions.contains(Limit.Dimension.GROUP)) {
            label.add("group=" + group);
        }
        if (dimensions.contains(Limit.Dimension.ACTION) && !action.isEmpty()) {
            label.add("action=" + action);
        }
        if (dimensions.contains(Limit.Dimension.CHUNK_COUNT) && !action.isEmpty()) {
            label.add("chunk_count=" + chunkCount);
        }
        return label.toString();
    }
}
