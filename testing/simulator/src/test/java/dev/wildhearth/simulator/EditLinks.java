package dev.wildhearth.simulator;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.util.function.BiConsumer;

/** Lets a test drop or duplicate the messages from a gateway to a worker. */
public final class EditLinks {
    private EditLinks() {}

    /** Returns the context in which {@code sender} runs instead of {@link Connection#send} on each such link. */
    @SuppressWarnings("unchecked")
    public static NodeContext interceptRequests(
            NodeContext node, BiConsumer<Connection<EditProtocol.Requests>, EditProtocol.Requests> sender) {
        Network network = Proxies.replaceMethod(Network.class, node.network(), "connect", arguments -> {
            Connection<?> connection = node.network()
                    .connect((NodeId) arguments[0], (Protocol<Object, Object>) arguments[1], (ConnectionHandler<Object>)
                            arguments[2]);
            return arguments[1].equals(EditProtocol.PROTOCOL)
                    ? Proxies.replaceVoidMethod(
                            Connection.class,
                            connection,
                            "send",
                            messages -> sender.accept(
                                    (Connection<EditProtocol.Requests>) connection,
                                    (EditProtocol.Requests) messages[0]))
                    : connection;
        });
        return Proxies.replaceDevices(node, network, node.disk());
    }
}
