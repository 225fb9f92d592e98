package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.gateway.websocket.SocketLimits;
import dev.wildhearth.runtime.config.ConfigurationException;
import org.junit.jupiter.api.Test;

class OpenFileLimitTest {
    private static final int OPEN_COUNT = 80;
    private static final int NODE_COUNT = 14;
    private static final int MAX_CONNECTIONS = 20_000;

    @Test
    void leavesDescriptorsToNodesAtEveryLimit() {
        for (int maxCount = 400; maxCount < 30_000; maxCount += 7) {
            SocketLimits limits = computeLimits(maxCount);

            assertThat(limits.maxConnections()).isBetween(1, MAX_CONNECTIONS).isLessThan(limits.maxSocketCount());
            assertThat(maxCount - OPEN_COUNT - limits.maxSocketCount()).isGreaterThan(200);
        }
    }

    @Test
    void keepsSettingAndDoesNotWarnUnderHighLimit() {
        assertThat(computeLimits(262_144).maxConnections()).isEqualTo(MAX_CONNECTIONS);
        assertThat(new OpenFileLimit(262_144, OPEN_COUNT).listWarnings()).isEmpty();
    }

    @Test
    void reportsLowLimit() {
        assertThat(new OpenFileLimit(512, OPEN_COUNT).listWarnings())
                .singleElement()
                .asString()
                .contains("limit=512");
        assertThatThrownBy(() -> computeLimits(256))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("limit=256");
    }

    private static SocketLimits computeLimits(int maxCount) {
        return new OpenFileLimit(maxCount, OPEN_COUNT).computeSocketLimits(MAX_CONNECTIONS, NODE_COUNT);
    }
}
