package dev.wildhearth.launcher;

import java.util.Comparator;
import java.util.stream.Stream;

/** A value of three-valued logic. Its order makes the minimum a conjunction, and the maximum a disjunction. */
enum Verdict {
    NO,
    UNKNOWN,
    YES;

    static Verdict of(boolean isTrue) {
        return isTrue ? YES : NO;
    }

    /** Returns whether at least {@code minCount} of {@code verdicts} hold. */
    static Verdict requireCount(Stream<Verdict> verdicts, int minCount) {
        return minCount <= 0
                ? YES
                : verdicts.sorted(Comparator.reverseOrder())
                        .skip(minCount - 1L)
                        .findFirst()
                        .orElse(NO);
    }

    Verdict and(Verdict other) {
        return compareTo(other) < 0 ? this : other;
    }
}
