package dev.wildhearth.gateway.view;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;

/** The cost of ordering one edit of another gateway's player, with its share of a watermark. See journal/design/whole-edits.md. */
public class EditSequencerBenchmark extends Microbenchmark {
    private static final int EDITS_PER_WATERMARK = 32;

    /** The chunks whose deltas arrive. */
    @Param({"1", "4"})
    public int chunkCount;

    /** With one, the edit waits for the watermarks. */
    @Param({"0", "1"})
    public int unsubscribedChunkCount;

    private final SplittableRandom random = new SplittableRandom(1);
    private final EditSequencer sequencer = new EditSequencer(
            new Simulation(1).addNode(new NodeId(Role.GATEWAY, 0)).start(),
            new WorldSettings(1, 1, 64, 256, 0, 1),
            _ -> new CurrentSource(),
            new DeltaCounter(),
            _ -> false);
    private long position;
    private long publishedCount;

    @Benchmark
    @OperationsPerInvocation(EDITS_PER_WATERMARK)
    public long publishEdits() {
        for (int index = 0; index < EDITS_PER_WATERMARK; index++) {
            position++;
            var cause = new ResourceDelta.Cause(1, position, 1, 1 + chunkCount + unsubscribedChunkCount);
            int firstX = random.nextInt(30);
            for (int offset = 0; offset < chunkCount; offset++) {
                ResourceId chunkId = ResourceId.ofChunk(firstX + offset, 0);
                sequencer.onDelta(
                        new ResourceDelta(chunkId, position, new FencingToken(1), cause, List.of()), position);
            }
        }
        sequencer.onWatermarkAdvanced();
        return publishedCount;
    }

    private final class CurrentSource implements ViewSource {
        @Override
        public void subscribe(ResourceId resourceId, long minPosition) {}

        @Override
        public void unsubscribe(ResourceId resourceId) {}

        @Override
        public long getWatermark(ResourceId resourceId) {
            return position;
        }

        @Override
        public long getPartitionWatermark(int partition) {
            return position;
        }
    }

    private final class DeltaCounter implements ViewSource.Listener {
        @Override
        public void onSnapshot(ResourceImage image, long snapshotPosition) {}

        @Override
        public void onDelta(ResourceDelta delta, long deltaPosition) {
            publishedCount++;
        }

        @Override
        public void onWatermarkAdvanced() {}
    }
}
