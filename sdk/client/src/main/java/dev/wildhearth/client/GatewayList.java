package dev.wildhearth.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The gateways that a client tries: those that a gateway last listed, and those that the client was given. Attempts
 * proceed in rounds, each in a new random order, so that clients reach every gateway without moving together.
 */
final class GatewayList {
    private final Transport transport;
    private final RandomGenerator random;
    private final ArrayDeque<Integer> untriedIndexes = new ArrayDeque<>(0);
    private List<Integer> listedIndexes = List.of();

    GatewayList(Transport transport, RandomGenerator random) {
        this.transport = transport;
        this.random = random;
    }

    /** Starts a new round. Empty {@code addresses} only mean that a gateway reveals none, so the known ones stay. */
    void updateAddresses(List<String> addresses) {
        untriedIndexes.clear();
        if (!addresses.isEmpty()) {
            listedIndexes = addresses.stream()
                    .flatMapToInt(address -> findIndex(address).stream())
                    .distinct()
                    .boxed()
                    .toList();
        }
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

    /** Returns the gateway to try after {@code failedIndex}, which comes last in a round that starts now. */
    int selectNext(int failedIndex) {
        if (untriedIndexes.isEmpty()) {
            addShuffled(listedIndexes);
            // A given gateway that is not listed may have been removed, and an attempt there can cost a whole timeout.
            addShuffled(IntStream.range(0, transport.getGatewayCount())
                    .boxed()
                    .filter(index -> !listedIndexes.contains(index))
                    .toList());
            if (untriedIndexes.remove(failedIndex)) {
                untriedIndexes.addLast(failedIndex);
            }
        }
        return untriedIndexes.removeFirst();
    }

    /** Returns the next gateway other than {@code currentIndex}, or {@code currentIndex} if there is none. */
    int selectOther(int currentIndex) {
        int index = selectNext(currentIndex);
        return index == currentIndex ? selectNext(currentIndex) : index;
    }

    private void addShuffled(List<Integer> indexes) {
        var shuffledIndexes = new ArrayList<>(indexes);
        Collections.shuffle(shuffledIndexes, random);
        untriedIndexes.addAll(shuffledIndexes);
    }
}
