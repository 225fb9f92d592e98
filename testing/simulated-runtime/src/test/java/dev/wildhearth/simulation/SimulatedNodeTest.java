package dev.wildhearth.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNodeTest {
    private static final NodeId NODE_ID = new NodeId(Role.LOCK, 0);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.addNode(NODE_ID);
    private final NodeContext context = node.start();

    @Test
    void timerFollowsClockThatReturnsToNormalRate() {
        var run = new Simulation(1);
        SimulatedNode slowNode = run.addNode(new NodeId(Role.WORKER, 0));
        var hasFired = new AtomicBoolean();
        slowNode.getClock().setRate(0.1);
        slowNode.start().loop().schedule(Duration.ofSeconds(1), () -> hasFired.set(true));

        slowNode.getClock().setRate(1);
        run.runFor(Duration.ofMillis(1100));

        assertThat(hasFired).isTrue();
    }

    @Test
    void runsTimersAtLocalClockRate() {
        var runCount = new AtomicInteger();
        node.getClock().setRate(2);
        context.loop().scheduleRepeating(Duration.ofMillis(100), runCount::incrementAndGet);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(runCount).hasValue(20);

        node.crash();
        node.start();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(runCount).hasValue(20);
    }

    @Test
    void completesSingleThreadedTasksInOrder() {
        var results = new ArrayList<Integer>();
        BlockingExecutor executor = context.loop().createBlockingExecutor("test", 1);
        IntStream.range(0, 50).forEach(value -> executor.submit(() -> value, results::add));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(results).hasSize(50).isSorted();
    }

    @Test
    void reportsSeedOfEscapedException() {
        context.loop().execute(() -> {
            throw new IllegalStateException("invariant");
        });
        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1))).hasMessageContainingAll("seed=1", "lock-0");
    }

    @Test
    void keepsSyncedDataAndTearsTaskInProgressOnPowerLoss() throws IOException {
        var observedSizes = new TreeSet<Long>();
        for (int seed = 0; seed < 300; seed++) {
            SimulatedNode seededNode = new Simulation(seed).addNode(NODE_ID);
            Disk.File file = seededNode.getDisk().openFile("log");
            file.write(0, ByteBuffer.wrap(new byte[] {1, 2}));
            file.sync();
            seededNode.getDisk().syncDirectory();
            seededNode
                    .start()
                    .loop()
                    .createBlockingExecutor("test", 1)
                    .submit(
                            () -> {
                                file.write(2, ByteBuffer.wrap(new byte[] {3, 4}));
                                file.sync();
                                return true;
                            },
                            _ -> {});

            seededNode.losePower();

            assertThat(file.read(0, 2)).containsExactly(1, 2);
            observedSizes.add(file.getSize());
        }
        assertThat(observedSizes).containsExactly(2L, 3L, 4L);
    }

    @Test
    void restoresImageAndEnforcesCapacity() throws IOException {
        SimulatedDisk disk = node.getDisk();
        disk.openFile("first").write(0, ByteBuffer.wrap(new byte[] {1}));
        SimulatedDisk.Image image = disk.copyImage();
        disk.setCapacityBytes(4);
        assertThatThrownBy(() -> disk.openFile("second").write(0, ByteBuffer.allocate(4)))
                .isInstanceOf(IOException.class);

        disk.restoreImage(image);
        assertThat(disk.listFiles()).containsExactly("first");
    }
}
