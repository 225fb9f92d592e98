package dev.wildhearth.client.netty;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A gateway's host and port. A host name is resolved for each connection, outside the event loops. Thread-safe. */
final class GatewayAddress {
    /** Returns at least one address. It may block. */
    interface NameService {
        InetAddress[] resolveName(String hostName) throws UnknownHostException;
    }

    private final InetSocketAddress configuredAddress;
    private final NameService nameService;

    /** Selects one of several addresses, so that connections move on from one that fails. */
    private final AtomicInteger failureCount = new AtomicInteger();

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
        if (address.getAddress().equals(lastAddress)) {
            failureCount.incrementAndGet();
        }
    }

    private InetAddress lookUpName() {
        try {
            InetAddress[] addresses = nameService.resolveName(getHost());
            // The JDK lists the preferred family first. The other one may have no route.
            List<InetAddress> candidates = Arrays.stream(addresses)
                    .filter(address -> address.getClass() == addresses[0].getClass())
                    .toList();
            InetAddress address = candidates.get(Math.floorMod(failureCount.get(), candidates.size()));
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
