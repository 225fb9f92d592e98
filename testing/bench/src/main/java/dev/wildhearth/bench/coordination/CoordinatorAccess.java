package dev.wildhearth.bench.coordination;

import dev.wildhearth.bench.result.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;

/** The contents of an access file: the coordinator's address, the authority of its certificate and a bearer secret. */
public record CoordinatorAccess(URI uri, String secret, byte[] certificate) {
    public static CoordinatorAccess readFile(Path file) throws IOException {
        return Json.MAPPER.readValue(file.toFile(), CoordinatorAccess.class);
    }

    String formatAuthorization() {
        return "Bearer " + secret;
    }

    @Override
    public String toString() {
        return uri.toString();
    }
}
