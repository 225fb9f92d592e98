package dev.wildhearth.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownBugExtensionTest {
    @Test
    @KnownBug(id = "example", failure = "itemCount=\\d+")
    void acceptsFailureWhoseCauseMatches() {
        throw new IllegalStateException(new AssertionError("itemCount=7"));
    }

    @Test
    void reportsTestThatPasses() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure("example", "itemCount", () -> null))
                .hasMessageContainingAll("passed", "bugId=example");
    }

    @Test
    void reportsFailureWithAnotherReason() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure("example", "itemCount", () -> {
                    throw new AssertionError("timeout");
                }))
                .hasMessageContaining("another reason")
                .hasRootCauseMessage("timeout");
    }
}
