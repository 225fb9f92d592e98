package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayListTest {
    private final GatewayList gateways = new GatewayList(new SingleGatewayTransport(), new SplittableRandom(1));

    @Test
    void triesListedGatewaysBeforeGivenOneAndFailedOneLast() {
        assertThat(gateways.selectNext(0)).isZero();

        gateways.updateAddresses(List.of("1", "2", "3"));
        List<Integer> round = selectGateways(3, 4);

        assertThat(round.subList(0, 2)).containsExactlyInAnyOrder(1, 2);
        assertThat(round.subList(2, 4)).containsExactly(0, 3);
    }

    @Test
    void forgetsRemovedGatewayButIgnoresEmptyList() {
        gateways.updateAddresses(List.of("0", "1"));
        gateways.updateAddresses(List.of("2"));
        gateways.updateAddresses(List.of());

        assertThat(selectGateways(1, 10)).containsOnly(0, 2);
    }

    @Test
    void shufflesEachRound() {
        var rounds = new HashSet<List<Integer>>();
        for (int index = 0; index < 100; index++) {
            gateways.updateAddresses(List.of("0", "1", "2", "3"));
            rounds.add(selectGateways(0, 4));
        }

        assertThat(rounds).hasSize(6);
    }

    private List<Integer> selectGateways(int failedIndex, int attemptCount) {
        return Stream.iterate(gateways.selectNext(failedIndex), gateways::selectNext)
                .limit(attemptCount)
                .toList();
    }

    /** An address is its index. */
    private static final class SingleGatewayTransport implements Transport, AddressBook {
        @Override
        public int getGatewayCount() {
            return 1;
        }

        @Override
        public Optional<AddressBook> findAddressBook() {
            return Optional.of(this);
        }

        @Override
        public Transport.Connection connect(int gatewayIndex, Handler handler) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getAddress(int gatewayIndex) {
            return String.valueOf(gatewayIndex);
        }

        @Override
        public OptionalInt registerAddress(String address) {
            return OptionalInt.of(Integer.parseInt(address));
        }
    }
}
