package dev.wildhearth.checker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;

/**
 * The result of checking a run.
 *
 * @param violationCounts has an entry for each violated invariant
 * @param violations a bounded number of examples of each
 * @param statistics how much was checked
 */
public record CheckResult(
        Map<Invariant, Long> violationCounts, List<Violation> violations, SortedMap<String, Long> statistics) {
    /** One violation, whose message names the edit or resource and the values. */
    public record Violation(Invariant invariant, String message) {
        @Override
        public String toString() {
            return invariant + ": " + message;
        }
    }

    public boolean isPassed() {
        return violationCounts.isEmpty();
    }

    /** Returns, by name, whether each invariant was shown to hold. Without complete evidence, none was. */
    public Map<String, Boolean> getInvariants() {
        var results = new LinkedHashMap<String, Boolean>();
        for (Invariant invariant : Invariant.values()) {
            results.put(invariant.toString(), hasCompleteEvidence() && !violationCounts.containsKey(invariant));
        }
        return results;
    }

    @Override
    public String toString() {
        var lines = new StringJoiner("\n");
        for (Invariant invariant : Invariant.values()) {
            Long count = violationCounts.get(invariant);
            String result = hasCompleteEvidence() ? "holds" : "not shown";
            lines.add("%-22s%s".formatted(invariant, count == null ? result : "VIOLATED (" + count + ")"));
        }
        lines.add("checked: " + statistics);
        violations.forEach(violation -> lines.add(violation.toString()));
        return lines.toString();
    }

    private boolean hasCompleteEvidence() {
        return !violationCounts.containsKey(Invariant.COMPLETE_EVIDENCE);
    }
}
