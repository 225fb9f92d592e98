package dev.wildhearth.compare.load;

/** Checks what a system under test returns. */
public final class Answers {
    private Answers() {}

    public static <T> void requireEqual(String subject, T expected, T actual) {
        if (!expected.equals(actual)) {
            throw new IllegalStateException("wrong %s: expected=%s actual=%s".formatted(subject, expected, actual));
        }
    }
}
