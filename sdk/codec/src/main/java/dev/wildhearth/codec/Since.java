package dev.wildhearth.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an addition to a released format with the cluster version that introduces it. Decoding always accepts the
 * addition, and encoding it fails unless the {@link VersionGate} permits that version. It applies to:
 *
 * <ul>
 *   <li>a record, such as a new {@link Tag} variant, or a sealed interface of new variants;
 *   <li>an enum constant that follows the released ones;
 *   <li>a record component that follows the released ones. While it has its default value (0, false, empty, or an enum's
 *       first constant), the record keeps its released encoding and needs no new version.
 * </ul>
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
    int value();
}
