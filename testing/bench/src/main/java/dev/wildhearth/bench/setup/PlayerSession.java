package dev.wildhearth.bench.setup;

import dev.wildhearth.bench.bot.Positions;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A client with blocking methods, for use outside its event loop. */
public record PlayerSession(long playerId, ClientLoop loop, WildhearthClient client) implements AutoCloseable {
    /** A cold or overloaded worker can expire one edit many times in a row. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    public void moveTo(BlockPosition position) {
        loop.execute(() -> client.moveTo(Positions.toMessage(position)));
    }

    public <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    /** Returns once {@code action} is saved, and throws if it cannot be. */
    public EditResult saveEdit(Action action) {
        return saveEdits(List.of(action), _ -> false).getFirst();
    }

    /** Pipelines independent {@code actions}, repeats those that expire, and throws for any other failure that is not tolerated. */
    public List<EditResult> saveEdits(List<Action> actions, Predicate<EditResult> isTolerated) {
        List<CompletableFuture<EditResult>> pendingResults =
                actions.stream().map(client::submitAsync).toList();
        var results = new ArrayList<EditResult>();
        for (Action action : actions) {
            EditResult result = pendingResults.get(results.size()).join();
            long startNanos = System.nanoTime();
            while (result.status() == EditResult.Status.EXPIRED
                    && System.nanoTime() - startNanos < RETRY_TIMEOUT.toNanos()) {
                result = client.submitAsync(action).join();
            }
            if (!result.isSaved() && !isTolerated.test(result)) {
                throw new IllegalStateException(
                        "a scripted edit was not saved: player_id=%d action_id=%d status=%s reason=%s"
                                .formatted(playerId, action.actionId(), result.status(), result.reason()));
            }
            results.add(result);
        }
        return results;
    }

    @Override
    public void close() {
        CompletableFuture.runAsync(client::close, loop::execute).join();
    }
}
