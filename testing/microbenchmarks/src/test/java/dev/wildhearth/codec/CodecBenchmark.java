package dev.wildhearth.codec;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.infra.Blackhole;

/** One operation encodes or decodes an edit's request, its reply and its two deltas. All types share one JIT profile, as in a node. */
@OperationsPerInvocation(CodecBenchmark.EDIT_COUNT)
public class CodecBenchmark extends Microbenchmark {
    static final int EDIT_COUNT = 256;

    private record Message<T>(Codec<T> codec, T value, byte[] encoding) {
        Message(Codec<T> codec, T value) {
            this(codec, value, codec.encode(value));
        }

        void write(ByteWriter writer) {
            codec.write(writer, value);
        }
    }

    private final ByteWriter writer = new ByteWriter();
    private List<Message<?>> messages = List.of();

    @Setup
    public void createMessages() {
        var random = new SplittableRandom(1);
        var requests = new ArrayList<PlayerRequest>();
        var replies = new ArrayList<PlayerReply>();
        var deltas = new ArrayList<ResourceDelta>();
        for (int index = 0; index < EDIT_COUNT; index++) {
            long requestId = 1_000_000L + index;
            long playerId = random.nextLong(1, 20_000);
            long sequenceNumber = random.nextLong(1, 50_000);
            var position = new BlockPosition(random.nextInt(100_000), random.nextInt(256), random.nextInt(100_000));
            requests.add(new PlayerRequest.Edit(
                    requestId,
                    new Actor(playerId, position, List.of()),
                    1,
                    random.nextLong(),
                    sequenceNumber,
                    1,
                    new byte[12],
                    Preconditions.NONE,
                    position.getChunkId(),
                    false,
                    false,
                    false,
                    PlayerRequest.Pace.ORDINARY,
                    0));
            replies.add(new PlayerReply.Completed(requestId, Outcome.SAVED, 5_000_000, random.nextInt(500), 0));
            var token = new FencingToken(random.nextLong(1_000_000));
            var cause = new ResourceDelta.Cause(playerId, sequenceNumber, 1, 2);
            deltas.add(new ResourceDelta(
                    position.getChunkId(),
                    random.nextLong(10_000),
                    token,
                    cause,
                    List.of(new Mutation.SetBlock(random.nextInt(1 << 16), 3))));
            deltas.add(new ResourceDelta(
                    ResourceId.ofPlayer(playerId),
                    sequenceNumber,
                    token,
                    cause,
                    List.of(
                            new Mutation.SetSlot(0, random.nextInt(36), new ItemStack(3, random.nextInt(1, 64), 0)),
                            new Mutation.RecordOutcome(sequenceNumber, Outcome.SAVED))));
        }
        messages = List.of(
                new Message<>(EditProtocol.PROTOCOL.requestCodec(), new EditProtocol.Requests(requests)),
                new Message<>(EditProtocol.PROTOCOL.responseCodec(), new EditProtocol.Replies(replies)),
                new Message<>(Codecs.createListCodec(ResourceDelta.CODEC), deltas));
    }

    @Benchmark
    public int encodeEdits() {
        writer.clear();
        for (Message<?> message : messages) {
            message.write(writer);
        }
        return writer.size();
    }

    @Benchmark
    public void decodeEdits(Blackhole blackhole) {
        for (Message<?> message : messages) {
            blackhole.consume(message.codec().decode(message.encoding()));
        }
    }
}
