package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.TargetChooser;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One bot's client and inventory, through which its behaviours submit timed edits. */
record BotSession(
        ShardContext shard,
        Player player,
        WildhearthClient client,
        SlotView inventory,
        EditTracer tracer,
        PlayerPhases phases,
        RandomGenerator random) {
    void submitEdit(ScheduledEdit edit, Action request, Consumer<EditResult> callback) {
        long submitMicros = shard.clock().getMicros();
        client.submit(request, result -> {
            tracer.recordTrace(edit, edit.name(), submitMicros, result);
            recordEdit(edit, result);
            callback.accept(result);
        });
    }

    void recordEdit(ScheduledEdit edit, EditResult result) {
        phases.countEdit(shard.recorder().recordEdit(edit, result));
    }

    TargetChooser.Chooser createChooser(ScheduledEdit edit) {
        return new TargetChooser.Chooser(player, edit.scheduledMicros() / 1e6, random);
    }

    ChunkPoint locateChunk(ScheduledEdit edit) {
        return shard.population()
                .locatePlayer(player, edit.scheduledMicros() / 1e6)
                .getChunk();
    }
}
