package dev.wildhearth.backup;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;

/** Closes a variable number of resources in reverse order, all of them even if one fails. */
final class ResourceStack implements Closeable {
    private final ArrayDeque<Closeable> resources = new ArrayDeque<>();

    void addResource(Closeable resource) {
        resources.add(resource);
    }

    @Override
    public void close() throws IOException {
        if (!resources.isEmpty()) {
            try (var _ = resources.removeFirst()) {
                close();
            }
        }
    }
}
