package dev.wildhearth.console.http;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Answers the requests that passed the {@link AccessPolicy}. Methods run on their own threads and may block. */
public interface Backend {
    /** A gateway's WebSocket address, and the authorities that may have issued its certificate. */
    record GatewayTarget(URI uri, Path trustedCertificatesFile) {}

    /** Answers {@code route}, which is a method and a path such as {@code GET /api/world}. */
    Content handleRequest(String route, QueryParameters query)
            throws IOException, InterruptedException, ExecutionException, TimeoutException;

    GatewayTarget selectGateway(QueryParameters query);
}
