package dev.wildhearth.simulator;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.client.Action;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.BlockPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Increments counters that chunks hold in a block's type and in their custom data.
 *
 * @param observer receives the previous counts of each complete run, whether or not that run is committed
 */
public record CounterRule(Consumer<List<Integer>> observer) implements Rule<CounterRule.Command, ActionTransaction> {
    public static final int ACTION_ID = 2000;

    /** The size that selects a chunk's block counter. */
    public static final int BLOCK = 0;

    private static final Codec<Command> CODEC = Codecs.derive(Command.class);

    /** A counter, and the size at which it is stored again. */
    public record Counter(int chunkIndex, int dataBytes) {}

    /** A query is rejected, with the counts as its reason. */
    public record Command(List<Counter> counters, boolean isQuery) {
        public Action toAction() {
            return new Action(ACTION_ID, ByteString.copyFrom(CODEC.encode(this)), null);
        }
    }

    static BlockPosition getPosition(int chunkIndex) {
        return new BlockPosition(
                3 * BlockPosition.CHUNK_SIDE * (chunkIndex % 8), 250, BlockPosition.CHUNK_SIDE * (chunkIndex / 8));
    }

    @Override
    public Command decodePayload(byte[] payload) throws IOException {
        return CODEC.decode(payload);
    }

    @Override
    public void apply(Command command, ActionTransaction transaction) {
        var counts = new ArrayList<Integer>();
        for (Counter counter : command.counters()) {
            BlockPosition position = getPosition(counter.chunkIndex());
            if (counter.dataBytes() == BLOCK) {
                counts.add(transaction.getBlock(position));
                transaction.setBlock(position, counts.getLast() + 1);
            } else {
                CustomData data = transaction.getChunkData(position);
                byte[] value = data.getValue("count");
                counts.add(value.length == 0 ? 0 : ByteBuffer.wrap(value).getInt());
                data.setValue(
                        "count",
                        ByteBuffer.allocate(counter.dataBytes())
                                .putInt(counts.getLast() + 1)
                                .array());
            }
        }
        observer.accept(counts);
        if (command.isQuery()) {
            throw new RejectionException(counts.toString());
        }
    }
}
