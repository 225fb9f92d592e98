package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.NodeId;
import java.net.InetSocketAddress;
import java.net.URI;

/** A node's host and ports. Ports depend only on the id, so adding or moving a node changes no other node's ports. */
public record NodeConfig(NodeId id, HostConfig host, int basePort) {
    /** Each node index has two ports for each of the five roles, and one for players. */
    public static final int PORTS_PER_INDEX = 11;

    /** Returns the port for connections from other nodes. */
    public int getPort() {
        int roleOffset = switch (id.role()) {
            case LOCK -> 0;
            case COMMITLOG -> 2;
            case CHUNKSTORE -> 4;
            case WORKER -> 6;
            case GATEWAY -> 8;
            case ADMIN -> throw new IllegalStateException("node has no port: id=" + id);
        };
        return basePort + id.index() * PORTS_PER_INDEX + roleOffset;
    }

    public int getOperationsPort() {
        return getPort() + 1;
    }

    /** Returns a gateway's port for players. */
    public int getPlayerPort() {
        return getPort() + 2;
    }

    /** Returns {@code address:port} for connections from other nodes. */
    public String getAddress() {
        return createUri("tls", host.address(), getPort()).getAuthority();
    }

    public URI getOperationsUri() {
        return createUri("https", host.address(), getOperationsPort());
    }

    public URI getPlayerUri() {
        return createUri("wss", host.getEffectivePlayerAddress(), getPlayerPort())
                .resolve("/play");
    }

    public InetSocketAddress resolveBindAddress(int port) {
        return new InetSocketAddress(host.getEffectiveBindAddress(), port);
    }

    public InetSocketAddress resolvePlayerBindAddress() {
        return host.acceptsPlayersOnAllInterfaces()
                ? new InetSocketAddress(getPlayerPort())
                : resolveBindAddress(getPlayerPort());
    }

    private static URI createUri(String scheme, String address, int port) {
        return URI.create(scheme + "://" + (address.contains(":") ? "[" + address + "]" : address) + ":" + port + "/");
    }
}
