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
        assertThat(HeapReservation.findHeapAddress(MAPPINGS, 0x10000000)).isEqualTo(0x50000000);
        assertThatThrownBy(() -> HeapReservation.findHeapAddress(MAPPINGS, 0x8000000))
                .hasMessageContaining("match_count=0");
        assertThatThrownBy(() -> HeapReservation.findHeapAddress(MAPPINGS + MAPPINGS, 0x10000000))
                .hasMessageContaining("match_count=2");
    }

    @Test
    void findsGenerationsOnlyIfTheyAreAdjacent() throws IOException {
        String mappings = """
                7e0000000-7e1000000 rw-p 00000000 00:00 0
                7f0000000-7f4000000 rw-p 00000000 00:00 0
                7f4000000-800000000 rw-p 00000000 00:00 0
                """;

        assertThat(HeapReservation.findHeapAddress(mappings, 0x10000000)).isEqualTo(0x7f0000000L);
        assertThatThrownBy(() -> HeapReservation.findHeapAddress(mappings, 0x20000000))
                .hasMessageContaining("match_count=0");
    }

    @Test
    void ignoresANativeAllocationOfTheSameSize() {
        assertThatThrownBy(() ->
                        HeapReservation.findHeapAddress("7f0000000000-7f0008000000 rw-p 00000000 00:00 0", 0x8000000))
                .hasMessageContaining("match_count=0");
    }
}
