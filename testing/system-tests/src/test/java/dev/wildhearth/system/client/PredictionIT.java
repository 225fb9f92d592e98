package dev.wildhearth.system.client;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.PredictedView;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PredictionIT {
    private static final int BLOCK_COUNT = 200;

    /** Places one block after each reply, and compares the predicted view with its edits after every frame. */
    private static final class Builder implements ClientListener {
        final PredictedView view = new PredictedView();
        final CompletableFuture<WildhearthClient> client = new CompletableFuture<>();
        final CompletableFuture<Void> completion = new CompletableFuture<>();
        final Set<Position> flickeringBlocks = new HashSet<>();
        final List<EditResult> results = new ArrayList<>();
        int wrongInventoryCount;

        private final List<Position> placedBlocks = new ArrayList<>();
        private boolean isViewComplete;

        @Override
        public void onFrame(ServerFrame frame, int frameBytes) {
            if (placedBlocks.isEmpty()) {
                if (view.countInventoryItems(STONE) == BLOCK_COUNT
                        && view.getBlock(computePosition(0)).isPresent()) {
                    placeNextBlock();
                }
                return;
            }
            placedBlocks.stream()
                    .filter(position -> view.getBlock(position).orElseThrow() != STONE)
                    .forEach(flickeringBlocks::add);
            wrongInventoryCount += view.countInventoryItems(STONE) == BLOCK_COUNT - placedBlocks.size() ? 0 : 1;
            if (placedBlocks.size() == BLOCK_COUNT && view.getPredictedEditCount() == 0) {
                isViewComplete = true;
                completeIfDone();
            }
        }

        private void completeIfDone() {
            if (isViewComplete && results.size() == BLOCK_COUNT) {
                completion.complete(null);
            }
        }

        private void placeNextBlock() {
            Position position = computePosition(placedBlocks.size());
            placedBlocks.add(position);
            view.submit(client.join(), Actions.placeBlock(position, STONE), result -> {
                results.add(result);
                completeIfDone();
                if (results.size() < BLOCK_COUNT) {
                    placeNextBlock();
                }
                if (results.size() % 70 == 0) {
                    client.join().reconnect();
                }
            });
        }

        private Position computePosition(int index) {
            Position player = client.join().getPosition().orElseThrow();
            return Actions.createPosition((player.getX() & ~15) + index % 16, 230, (player.getZ() & ~15) + index / 16);
        }
    }

    @Test
    void noPredictedBlockFlickers(@TempDir Path root) throws IOException {
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            var builder = new Builder();
            WildhearthClient client = cluster.connectPlayer(cluster.issueToken(1), builder.view, builder);
            builder.client.complete(client);

            saveEdit(client, Actions.grantItems(List.of(Actions.createItems(STONE, BLOCK_COUNT)), 0, 0));
            awaitResult(builder.completion);

            assertThat(builder.results).hasSize(BLOCK_COUNT).allMatch(EditResult::isSaved);
            assertThat(builder.flickeringBlocks).isEmpty();
            assertThat(builder.wrongInventoryCount).isZero();
        }
    }
}
