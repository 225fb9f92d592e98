package dev.wildhearth.console.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;

/** The query string of a request. */
public record QueryParameters(Map<String, List<String>> valuesByName) {
    /** Returns a required parameter from {@code min} to {@code max}, inclusive. */
    public int getInt(String name, int min, int max) {
        return (int) getLong(name, min, max);
    }

    /** Returns a required parameter from {@code min} to {@code max}, inclusive. */
    public long getLong(String name, long min, long max) {
        String text = getText(name);
        if (!text.matches("\\d{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
            throw new HttpException(
                    HttpResponseStatus.BAD_REQUEST,
                    "%s must be an integer from %d to %d: %s=%s".formatted(name, min, max, name, text));
        }
        return Long.parseLong(text);
    }

    /** Returns an empty string for a parameter that is absent. */
    public String getText(String name) {
        return valuesByName.getOrDefault(name, List.of("")).getFirst();
    }
}
