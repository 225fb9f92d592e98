package dev.wildhearth.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayListTest {
    private final GatewayList gateways = new GatewayList(new SingleGatewayTransport(), new SplittableRandom(1));

    @Test
    void rotatesThroughGivenAndLatestLearnedGateways() {
        assertThat(gateways.selectOther(0)).isZero();

        gateways.replaceLearnedAddresses(List.of("0", "1", "2"));
        assertThat(IntStream.range(0, 3).map(gateways::selectNext)).containsExactly(1, 2, 0);
        assertThat(IntStream.range(0, 100).map(_ -> gateways.selectOther(1))).containsOnly(0, 2);

        gateways.replaceLearnedAddresses(List.of("2"));
        assertThat(IntStream.range(0, 3).map(gateways::selectNext)).containsExactly(2, 2, 0);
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
