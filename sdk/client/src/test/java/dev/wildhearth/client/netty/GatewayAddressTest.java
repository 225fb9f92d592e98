package dev.wildhearth.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class GatewayAddressTest {
    @Test
    void triesAddressesOfBothFamiliesWhileConcurrentConnectionsFail() {
        InetAddress[] addresses = {NetUtil.LOCALHOST4, NetUtil.LOCALHOST6};
        var gateway = new GatewayAddress(InetSocketAddress.createUnresolved("gateway.example", 7010), _ -> addresses);
        var triedAddresses = new ArrayList<InetAddress>();

        for (int index = 0; index < 3; index++) {
            InetSocketAddress address = gateway.resolveAddress().join();
            triedAddresses.add(address.getAddress());
            gateway.recordFailure(address);
            gateway.recordFailure(address);
        }

        assertThat(triedAddresses).containsExactly(addresses[0], addresses[1], addresses[0]);
    }
}
