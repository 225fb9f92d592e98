package dev.wildhearth.compare.process;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes the servers and clients of a trial in reverse order, also if the trial fails while it starts them. */
public final class ResourceStack implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResourceStack.class);

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    public <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            AutoCloseable resource = resources.pop();
            try {
                resource.close();
            } catch (Exception e) {
                LOGGER.warn("cannot close: resource={}", resource, e);
            }
        }
    }
}
