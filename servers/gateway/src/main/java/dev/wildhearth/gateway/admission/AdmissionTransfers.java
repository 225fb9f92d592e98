package dev.wildhearth.gateway.admission;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Tells the target of a redirected login that the player has already waited, so that no client has to be believed. A
 * lost message costs the player a second wait.
 */
final class AdmissionTransfers {
    record Transfer(long playerId) {}

    /** The target sends nothing. */
    private static final Protocol<Transfer, Transfer> PROTOCOL =
            Protocol.of("admission", 1, Transfer.class, Transfer.class, Role.GATEWAY);

    private record Handler(Consumer<Transfer> onTransfer, Runnable onClosed) implements ConnectionHandler<Transfer> {
        @Override
        public void onMessage(Transfer transfer) {
            onTransfer.accept(transfer);
        }

        @Override
        public void onClose() {
            onClosed.run();
        }
    }

    private final NodeContext context;
    private final Map<NodeId, Connection<Transfer>> connections = new HashMap<>();

    /** {@code onTransfer} receives the id of each player whom another gateway sends here. */
    AdmissionTransfers(NodeContext context, LongConsumer onTransfer) {
        this.context = context;
        context.network()
                .listen(PROTOCOL, _ -> new Handler(transfer -> onTransfer.accept(transfer.playerId()), () -> {}));
    }

    void sendTransfer(NodeId target, long playerId) {
        connections
                .computeIfAbsent(
                        target,
                        _ -> context.network()
                                .connect(target, PROTOCOL, new Handler(_ -> {}, () -> connections.remove(target))))
                .send(new Transfer(playerId));
    }
}
