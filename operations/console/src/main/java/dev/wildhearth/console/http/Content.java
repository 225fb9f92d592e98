package dev.wildhearth.console.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The body of a response. */
public record Content(String mediaType, byte[] bytes) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    public static Content ofJson(Object value) throws IOException {
        return new Content("application/json", MAPPER.writeValueAsBytes(value));
    }

    public static Content ofBytes(byte[] bytes) {
        return new Content("application/octet-stream", bytes);
    }

    static Content ofText(String text) {
        return new Content("text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }

    static Content loadAsset(String name, String mediaType) {
        try (InputStream input = Content.class.getResourceAsStream("/console/" + name)) {
            return new Content(
                    mediaType + "; charset=utf-8", requireNonNull(input, name).readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read asset: name=" + name, e);
        }
    }
}
