package dev.wildhearth.client;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The gateways that a client tries: those that it was given, and those that the latest welcome named. */
final class GatewayList {
    private final Transport transport;
    private final RandomGenerator random;
    /** In ascending order. */
    private int[] gatewayIndexes;

    GatewayList(Transport transport, RandomGenerator random) {
        this.transport = transport;
        this.random = random;
        gatewayIndexes = IntStream.range(0, transport.getGatewayCount()).toArray();
    }

    void replaceLearnedAddresses(List<String> addresses) {
        gatewayIndexes = IntStream.concat(
                        IntStream.range(0, transport.getGatewayCount()),
                        addresses.stream().flatMapToInt(address -> findIndex(address).stream()))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Returns an empty string if the transport follows no redirects. */
    String getAddress(int gatewayIndex) {
        return transport
                .findAddressBook()
                .map(book -> book.getAddress(gatewayIndex))
                .orElse("");
    }

    OptionalInt findIndex(String address) {
        return transport
                .findAddressBook()
                .map(book -> book.registerAddress(address))
                .orElse(OptionalInt.empty());
    }

    /** Returns the gateway after {@code gatewayIndex} in rotation. */
    int selectNext(int gatewayIndex) {
        return selectAfter(gatewayIndex, 1);
    }

    /** Returns a random gateway, which is not {@code gatewayIndex} if there is another. */
    int selectOther(int gatewayIndex) {
        return selectAfter(gatewayIndex, gatewayIndexes.length > 1 ? random.nextInt(1, gatewayIndexes.length) : 1);
    }

    private int selectAfter(int gatewayIndex, int offset) {
        int position = Arrays.binarySearch(gatewayIndexes, gatewayIndex);
        return gatewayIndexes[((position >= 0 ? position : -position - 2) + offset) % gatewayIndexes.length];
    }
}
