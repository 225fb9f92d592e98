package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.config.ClusterConfig;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressRangeTest {
    @ParameterizedTest
    @CsvSource({
        "10.0.1.5, 10.0.1.5, true",
        "10.0.1.5, 10.0.1.4, false",
        "10.0.2.0/23, 10.0.3.255, true",
        "10.0.2.0/23, 10.0.1.255, false",
        "0.0.0.0/0, 203.0.113.1, true",
        "0.0.0.0/0, ::1, false",
        "fd00:1::/32, fd00:1:2::3, true",
        "fd00:1::/32, fd00:2::3, false"
    })
    void containsOnlyAddressesWithItsPrefix(String range, String address, boolean isExpected) {
        assertThat(AddressRange.parse("field", range).contains(InetAddress.ofLiteral(address)))
                .isEqualTo(isExpected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"proxy.example.com", "10.0.1", "10.0.1.5:443", "10.0.0.0/33", "10.0.0.0/-1", "10.0.0.0/", ""})
    void refusesInvalidProxyAddressInClusterFile(String text) {
        ClusterConfig config = ClusterConfig.create(Path.of("cluster.yaml"), 1, List.of())
                .withField("gateway.proxy_addresses", "['%s']".formatted(text));

        assertThatThrownBy(() -> config.getSettings("gateway", GatewaySettings.DEFAULTS))
                .hasMessageContainingAll("proxy_addresses must list IP addresses", "value=" + text);
    }
}
