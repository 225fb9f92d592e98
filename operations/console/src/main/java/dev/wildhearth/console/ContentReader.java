package dev.wildhearth.console;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.GameContent;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the game's blocks and items from a worker, which announces them before its first reply on a connection. */
record ContentReader(NodeContext context, PlacementView placement) {
    private static final int TIMEOUT_SECONDS = 2;

    /** Any thread may call this. */
    CompletableFuture<Map<Integer, String>> fetchNamesByType() {
        var result = new CompletableFuture<GameContent>();
        context.loop().execute(() -> pingWorker(result));
        return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).thenApply(ContentReader::indexNames);
    }

    private void pingWorker(CompletableFuture<GameContent> result) {
        List<NodeId> liveWorkers = placement.getLiveWorkers();
        List<NodeId> workers = liveWorkers.isEmpty() ? context.topology().getNodes(Role.WORKER) : liveWorkers;
        NodeId worker = workers.get(context.random().nextInt(workers.size()));
        var connection = context.network().connect(worker, EditProtocol.PROTOCOL, new ReplyHandler(worker, result));
        connection.send(new EditProtocol.Requests(List.of()));
        var _ = result.whenCompleteAsync((_, _) -> connection.close(), context.loop()::execute);
    }

    private static Map<Integer, String> indexNames(GameContent content) {
        var namesByType = new TreeMap<Integer, String>();
        content.getBlocks().forEach(block -> namesByType.put(block.type(), block.name()));
        content.getItems().forEach(item -> namesByType.put(item.type(), item.name()));
        return namesByType;
    }

    private record ReplyHandler(NodeId worker, CompletableFuture<GameContent> result)
            implements ConnectionHandler<EditProtocol.Replies> {
        @Override
        public void onMessage(EditProtocol.Replies message) {
            for (PlayerReply reply : message.replies()) {
                if (reply instanceof PlayerReply.Content content) {
                    result.complete(content.toGameContent());
                }
            }
        }

        @Override
        public void onClose() {
            result.completeExceptionally(new IOException("the connection has closed: worker=" + worker));
        }
    }
}
