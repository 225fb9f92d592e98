package dev.wildhearth.bench.metrics;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** One class's value of a limited metric. The {@code value} is {@code null} if nothing was sampled. */
public record LimitResult(
        String metric,
        @JsonProperty("class") String className,
        @Nullable Double value,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double min,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double max,
        boolean passed) {}
