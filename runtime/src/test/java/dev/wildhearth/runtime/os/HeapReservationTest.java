package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class HeapReservationTest {
    private static final String MAPPINGS = """
            10000000-20000000 ---p 00000000 00:00 0
            20000000-30000000 rw-p 00000000 fe:00 17 /library.so
            30000000-40001000 rw-p 00000000 00:00 0
            50000000-60000000 rw-p 00000000 00:00 0
            """;

    @Test
    void findsOnlyAnUnambiguousAnonymousMapping() throws IOException {
        assertThat(HeapReservation.findMapping(MAPPINGS, 0x10000000)).isEqualTo(0x50000000);
        assertThatThrownBy(() -> HeapReservation.findMapping(MAPPINGS, 0x8000000))
                .hasMessageContaining("match_count=0");
        assertThatThrownBy(() -> HeapReservation.findMapping(MAPPINGS + MAPPINGS, 0x10000000))
                .hasMessageContaining("match_count=2");
    }
}
