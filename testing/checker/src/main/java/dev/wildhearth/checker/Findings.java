package dev.wildhearth.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects violations and statistics from all threads of a check. */
final class Findings {
    private static final int MAX_EXAMPLES_PER_INVARIANT = 10;

    private final Map<Invariant, Long> violationCounts = new EnumMap<>(Invariant.class);
    private final List<CheckResult.Violation> examples = new ArrayList<>();
    private final SortedMap<String, Long> statistics = new TreeMap<>();

    synchronized void addViolation(Invariant invariant, String message) {
        if (violationCounts.merge(invariant, 1L, Long::sum) <= MAX_EXAMPLES_PER_INVARIANT) {
            examples.add(new CheckResult.Violation(invariant, message));
        }
    }

    synchronized void addStatistic(String name, long count) {
        statistics.merge(name, count, Long::sum);
    }

    synchronized CheckResult toCheckResult() {
        examples.sort(
                Comparator.comparing(CheckResult.Violation::invariant).thenComparing(CheckResult.Violation::message));
        return new CheckResult(new EnumMap<>(violationCounts), List.copyOf(examples), new TreeMap<>(statistics));
    }
}
