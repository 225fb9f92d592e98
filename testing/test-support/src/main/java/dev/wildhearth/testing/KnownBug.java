package dev.wildhearth.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks a test that shows an open bug. It passes only while its body fails as {@link #failure} describes. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(KnownBugExtension.class)
public @interface KnownBug {
    /** The bug's id in the README's known issues. */
    String id();

    /** A regular expression that occurs in the class name or message of the failure, or of one of its causes. */
    String failure();
}
