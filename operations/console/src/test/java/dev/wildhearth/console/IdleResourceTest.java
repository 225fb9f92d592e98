package dev.wildhearth.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class IdleResourceTest {
    private final AtomicInteger openCount = new AtomicInteger();
    private final List<Integer> closedResources = new ArrayList<>();
    private final Queue<Runnable> timeouts = new ArrayDeque<>();
    private final IdleResource<Integer> resource =
            new IdleResource<>(openCount::incrementAndGet, closedResources::add, timeouts::add);

    @Test
    void opensOnUseAndClosesWhenIdle() {
        assertThat(openCount).hasValue(0);
        resource.acquireReference().close();
        timeouts.remove().run();

        assertThat(closedResources).containsExactly(1);
        assertThat(resource.acquireReference().resource()).isEqualTo(2);
    }

    @Test
    void staysOpenWhileReferenced() {
        resource.acquireReference().close();
        var reference = resource.acquireReference();
        resource.acquireReference().close();
        timeouts.forEach(Runnable::run);

        assertThat(closedResources).isEmpty();
        assertThat(reference.resource()).isEqualTo(1);
    }
}
