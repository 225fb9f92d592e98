package dev.wildhearth.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayAddressesTest {
    private final GatewayAddresses addresses =
            new GatewayAddresses(List.of(InetSocketAddress.createUnresolved("seed.example", 7010)), _ -> {
                throw new AssertionError("registering an address must not resolve it");
            });

    @ParameterizedTest
    @ValueSource(strings = {"gateway-1.example:7021", "192.0.2.1:443", "[2001:db8::1]:7021"})
    void givesLearnedAddressOneIndexAfterGivenOnes(String address) {
        assertThat(addresses.registerAddress(address)).hasValue(1);

        assertThat(addresses.registerAddress(address)).hasValue(1);
        assertThat(addresses.registerAddress("seed.example:7010")).hasValue(0);
        assertThat(addresses.getAddress(1)).isEqualTo(address);
        assertThat(addresses.getGivenCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "gateway.example", "gateway.example:65536", "gateway.example:1/play", "::1:7021"})
    void ignoresMalformedAddress(String address) {
        assertThat(addresses.registerAddress(address)).isEmpty();
    }
}
