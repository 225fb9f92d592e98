package dev.wildhearth.gateway.view;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The cost of one block edit's delivery to all viewers of its chunk, without sockets. See journal/design/fan-out.md. */
public class FanOutBenchmark extends Microbenchmark {
    private static final int VIEW_SIDE_CHUNKS = 13;
    private static final int VIEWER_COUNT = 3000;

    /** A gateway's block edits of the standard load in one flush delay. */
    private static final int EDITS_PER_FLUSH = 800;

    /** At 16 nearly every viewer sees every chunk, and at 512 a chunk has two viewers. */
    @Param({"16", "512"})
    public int sideChunks;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ChunkEntry> entries = new ArrayList<>();
    private final List<ChangeReader<ChunkEntry>> changedReaders = new ArrayList<>();
    private final FrameBuilder frame = new FrameBuilder();
    private long position;
    private int flushNumber;

    /** Lists its reader in {@code changedReaders} at the first request after a flush. */
    private final class FlushRecorder implements FlushRequester {
        private final List<ChangeReader<ChunkEntry>> readers;
        private final int readerIndex;
        private int listedFlushNumber = -1;

        FlushRecorder(List<ChangeReader<ChunkEntry>> readers, int readerIndex) {
            this.readers = readers;
            this.readerIndex = readerIndex;
        }

        @Override
        public void requestDelayedFlush() {
            if (listedFlushNumber != flushNumber) {
                listedFlushNumber = flushNumber;
                changedReaders.add(readers.get(readerIndex));
            }
        }

        @Override
        public void requestDistantFlush() {
            requestDelayedFlush();
        }

        @Override
        public void requestLoadFlush() {
            requestDelayedFlush();
        }

        @Override
        public int prefetchDeadline() {
            return listedFlushNumber;
        }
    }

    @Setup
    public void subscribeViewers() {
        for (int index = 0; index < sideChunks * sideChunks; index++) {
            entries.add(new ChunkEntry(ResourceId.ofChunk(index % sideChunks, index / sideChunks)));
        }
        var readers = new ArrayList<ChangeReader<ChunkEntry>>();
        while (readers.size() < VIEWER_COUNT) {
            int readerIndex = readers.size();
            readers.add(new ChangeReader<>(
                    ServerFrame.PACKED_CHUNK_DELTAS_FIELD_NUMBER, new FlushRecorder(readers, readerIndex), _ -> {}));
            int firstX = random.nextInt(sideChunks - VIEW_SIDE_CHUNKS + 1);
            int firstZ = random.nextInt(sideChunks - VIEW_SIDE_CHUNKS + 1);
            for (int cell = 0; cell < VIEW_SIDE_CHUNKS * VIEW_SIDE_CHUNKS; cell++) {
                int index = (firstZ + cell / VIEW_SIDE_CHUNKS) * sideChunks + firstX + cell % VIEW_SIDE_CHUNKS;
                readers.getLast().subscribe(entries.get(index).getBlockLog(true));
            }
        }
    }

    @Benchmark
    @OperationsPerInvocation(EDITS_PER_FLUSH)
    public int deliverEdits() {
        for (int index = 0; index < EDITS_PER_FLUSH; index++) {
            ChunkEntry entry = entries.get(random.nextInt(entries.size()));
            position++;
            var delta = new ResourceDelta(
                    entry.chunkId,
                    position,
                    new FencingToken(1),
                    new ResourceDelta.Cause(1, position, 1, 1),
                    List.of(new Mutation.SetBlock(random.nextInt(1 << 16), 1)));
            entry.applyDelta(delta, position);
        }
        int frameBytes = 0;
        for (ChangeReader<ChunkEntry> reader : changedReaders) {
            reader.writeChanges(frame, Long.MAX_VALUE);
            frameBytes += frame.getSizeBytes();
            frame.clear();
        }
        changedReaders.clear();
        flushNumber++;
        return frameBytes;
    }
}
