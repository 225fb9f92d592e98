package dev.wildhearth.chunkstore.partition;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayList;

/** A partition's plan. The planned chunks whose id values are below {@code nextKey} are stored. */
public record GenerationState(GenerationPlan plan, long nextKey, long chunkCount, long byteCount) {
    public static final Codec<GenerationState> CODEC =
            Codec.of(GenerationState::writeState, GenerationState::readState);
    public static final long END_KEY = Long.MAX_VALUE;
    public static final GenerationState NONE = new GenerationState(GenerationPlan.EMPTY, END_KEY, 0, 0);

    /** Starts the current format. The first format has no tag, and starts with its count of regions. */
    private static final int FORMAT_TAG = Integer.MAX_VALUE;

    private static final Codec<GenerationState> FIELDS_CODEC = Codecs.derive(GenerationState.class);
    private static final Codec<ChunkRectangle> RECTANGLE_CODEC = Codecs.derive(ChunkRectangle.class);

    public static GenerationState createInitial(GenerationPlan plan) {
        return new GenerationState(plan, 0, 0, 0);
    }

    public boolean isComplete() {
        return nextKey == END_KEY;
    }

    public RowChange toChange(int partition) {
        return new RowChange.Put(Table.GENERATION, partition, 0, CODEC.encode(this));
    }

    private static void writeState(ByteWriter writer, GenerationState state) {
        writer.writeInt(FORMAT_TAG);
        FIELDS_CODEC.write(writer, state);
    }

    private static GenerationState readState(ByteReader reader) {
        int tagOrRegionCount = reader.readInt();
        if (tagOrRegionCount == FORMAT_TAG) {
            return FIELDS_CODEC.read(reader);
        }
        var regions = new ArrayList<GenerationPlan.Region>();
        for (int index = 0; index < tagOrRegionCount; index++) {
            regions.add(new GenerationPlan.Region(RECTANGLE_CODEC.read(reader), reader.readInt()));
        }
        return new GenerationState(
                new GenerationPlan(regions), reader.readLong(), reader.readLong(), reader.readLong());
    }
}
