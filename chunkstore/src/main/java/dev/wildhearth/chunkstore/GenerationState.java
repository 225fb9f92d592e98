package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;

/** A partition's plan. The planned chunks whose id values are below {@code nextKey} are stored. */
record GenerationState(GenerationPlan plan, long nextKey, long chunkCount, long byteCount) {
    static final Codec<GenerationState> CODEC = Codecs.derive(GenerationState.class);
    static final long END_KEY = Long.MAX_VALUE;
    static final GenerationState NONE = new GenerationState(GenerationPlan.EMPTY, END_KEY, 0, 0);

    static GenerationState createInitial(GenerationPlan plan) {
        return new GenerationState(plan, 0, 0, 0);
    }

    boolean isComplete() {
        return nextKey == END_KEY;
    }

    RowChange toChange(int partition) {
        return new RowChange.Put(Table.GENERATION, partition, 0, CODEC.encode(this));
    }
}
