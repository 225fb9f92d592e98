package dev.wildhearth.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test that has {@link KnownBug}. */
final class KnownBugExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        var bug = Objects.requireNonNull(method.getExecutable().getAnnotation(KnownBug.class));
        requireFailure(bug.id(), bug.failure(), invocation);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
        interceptTestMethod(invocation, method, context);
    }

    static void requireFailure(String bugId, String expectedFailure, Invocation<?> invocation) {
        var pattern = Pattern.compile(expectedFailure, Pattern.DOTALL);
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (pattern.matcher(cause.toString()).find()) {
                    return;
                }
            }
            throw new AssertionError(
                    "the test of a known bug failed for another reason: bugId=%s expectedFailure=%s"
                            .formatted(bugId, expectedFailure),
                    failure);
        }
        throw new AssertionError(
                "the test of a known bug passed; remove @KnownBug and the README's line: bugId=" + bugId);
    }
}
