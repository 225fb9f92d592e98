package dev.wildhearth.client.netty;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A gateway's host and port. A host name is resolved for each connection, outside the event loops. Thread-safe. */
final class GatewayAddress {
    /** Returns at least one address. It may block. */
    interface NameService {
        InetAddress[] resolveName(String hostName) throws UnknownHostException;
    }

    private final InetSocketAddress configuredAddress;
    private final NameService nameService;

    /** Connections avoid these, until all addresses of the name have failed. */
    private final Set<InetAddress> failedAddresses = ConcurrentHashMap.newKeySet();

    /** Used while the name cannot be resolved. */
    private volatile @Nullable InetAddress lastAddress;

    /** Concurrent connections share one lookup. */
    private @Nullable CompletableFuture<InetSocketAddress> lookup;

    GatewayAddress(InetSocketAddress configuredAddress, NameService nameService) {
        this.configuredAddress = configuredAddress;
        this.nameService = nameService;
        lastAddress = configuredAddress.getAddress();
    }

    /** Returns the name or address that the gateway's certificate must have. */
    String getHost() {
        return configuredAddress.getHostString();
    }

    int getPort() {
        return configuredAddress.getPort();
    }

    synchronized CompletableFuture<InetSocketAddress> resolveAddress() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(getHost());
        if (literal != null) {
            return CompletableFuture.completedFuture(new InetSocketAddress(literal, getPort()));
        }
        if (lookup == null || lookup.isDone()) {
            lookup = CompletableFuture.supplyAsync(
                    () -> new InetSocketAddress(lookUpName(), getPort()),
                    task -> Thread.ofPlatform()
                            .name("wildhearth-resolver")
                            .daemon()
                            .start(task));
        }
        return lookup;
    }

    /** Records that a connection to {@code address} did not open. */
    void recordFailure(InetSocketAddress address) {
        failedAddresses.add(address.getAddress());
    }

    private InetAddress lookUpName() {
        try {
            // The JDK lists the preferred family first.
            List<InetAddress> addresses = List.of(nameService.resolveName(getHost()));
            failedAddresses.retainAll(addresses);
            if (failedAddresses.containsAll(addresses)) {
                failedAddresses.clear();
            }
            InetAddress address = addresses.stream()
                    .filter(candidate -> !failedAddresses.contains(candidate))
                    .findFirst()
                    .orElse(addresses.getFirst());
            lastAddress = address;
            return address;
        } catch (UnknownHostException e) {
            InetAddress fallback = lastAddress;
            if (fallback == null) {
                throw new UncheckedIOException("cannot resolve the gateway's name: host=" + getHost(), e);
            }
            return fallback;
        }
    }
}
