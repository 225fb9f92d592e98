package dev.wildhearth.client.netty;

import dev.wildhearth.client.AddressBook;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The addresses that a runtime was given, followed by those that its clients have learned. Thread-safe. */
final class GatewayAddresses implements AddressBook {
    /** Bounds the effect of a gateway that keeps naming new addresses. */
    private static final int MAX_LEARNED_COUNT = 4096;

    private static final Pattern FORMAT = Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    private final GatewayAddress.NameService nameService;
    private final List<GatewayAddress> gateways = new CopyOnWriteArrayList<>();
    private final Map<String, Integer> indexesByAddress = new ConcurrentHashMap<>();
    private final int givenCount;
    private volatile boolean isLearning = true;

    GatewayAddresses(List<InetSocketAddress> givenAddresses, GatewayAddress.NameService nameService) {
        this.nameService = nameService;
        givenAddresses.forEach(address -> gateways.add(new GatewayAddress(address, nameService)));
        givenCount = gateways.size();
        IntStream.range(0, givenCount).forEach(index -> indexesByAddress.putIfAbsent(getAddress(index), index));
    }

    int getGivenCount() {
        return givenCount;
    }

    GatewayAddress getGateway(int gatewayIndex) {
        return gateways.get(gatewayIndex);
    }

    boolean isLearning() {
        return isLearning;
    }

    void stopLearning() {
        isLearning = false;
    }

    @Override
    public String getAddress(int gatewayIndex) {
        GatewayAddress gateway = gateways.get(gatewayIndex);
        return NetUtil.toSocketAddressString(gateway.getHost(), gateway.getPort());
    }

    @Override
    public OptionalInt registerAddress(String address) {
        Integer index = indexesByAddress.get(address);
        return index == null ? addAddress(address) : OptionalInt.of(index);
    }

    private synchronized OptionalInt addAddress(String address) {
        Matcher matcher = FORMAT.matcher(address);
        if (!matcher.matches()
                || Integer.parseInt(matcher.group(3)) > MAX_PORT
                || gateways.size() - givenCount == MAX_LEARNED_COUNT) {
            return OptionalInt.empty();
        }
        String host = Objects.requireNonNullElse(matcher.group(1), matcher.group(2));
        return OptionalInt.of(indexesByAddress.computeIfAbsent(address, _ -> {
            gateways.add(new GatewayAddress(
                    InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3))), nameService));
            return gateways.size() - 1;
        }));
    }
}
