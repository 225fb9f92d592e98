package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Batches;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchesTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop =
            simulation.addNode(new NodeId(Role.GATEWAY, 0)).start().loop();
    private final List<Integer> items =
            new ArrayList<>(IntStream.range(0, 1000).boxed().toList());
    private final List<Integer> visitedItems = new ArrayList<>();

    @Test
    void runsOtherTasksDuringScanAndVisitsEachItemOnce() {
        var visitedCounts = new ArrayList<Integer>();
        List<Integer> expectedItems = List.copyOf(items);

        Batches.scanItems(loop, items, visitedItems::add, () -> visitedCounts.add(visitedItems.size()));
        loop.execute(() -> visitedCounts.add(visitedItems.size()));
        items.clear();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(visitedCounts).containsExactly(256, 1000);
        assertThat(visitedItems).isEqualTo(expectedItems);
    }

    @Test
    void spreadsScanOverItsDuration() {
        Batches.scanItems(loop, items, Duration.ofSeconds(1), visitedItems::add, () -> {});

        simulation.runFor(Duration.ofMillis(150));
        assertThat(visitedItems).isEqualTo(items.subList(0, 512));
        simulation.runFor(Duration.ofMillis(850));
        assertThat(visitedItems).isEqualTo(items);
    }

    @Test
    void runsOneBatchPerInterval() {
        Batches.scheduleBatches(loop, items, 300, Duration.ofMillis(100), visitedItems::add);

        simulation.runFor(Duration.ofMillis(150));
        assertThat(visitedItems).isEqualTo(items.subList(0, 600));
        simulation.runFor(Duration.ofMillis(200));
        assertThat(visitedItems).isEqualTo(items);
    }
}
