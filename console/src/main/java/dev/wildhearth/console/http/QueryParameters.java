package dev.wildhearth.console.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;

/** The query string of a request. */
public record QueryParameters(Map<String, List<String>> valuesByName) {
    /** Returns a required parameter from {@code min} to {@code max}, inclusive. */
    public int getInt(String name, int min, int max) {
        String text = getText(name);
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < min || Integer.parseInt(text) > max) {
            throw new HttpException(
                    HttpResponseStatus.BAD_REQUEST,
                    "%s must be an integer from %d to %d: %s=%s".formatted(name, min, max, name, text));
        }
        return Integer.parseInt(text);
    }

    /** Returns an empty string for a parameter that is absent. */
    public String getText(String name) {
        return valuesByName.getOrDefault(name, List.of("")).getFirst();
    }
}
