package dev.wildhearth.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkChecksumsTest {
    /** The value follows the formula in docs/protocol.md. The TypeScript client has the same test. */
    @Test
    void computesDocumentedChecksum() {
        ChunkSnapshot chunk = ChunkSnapshot.newBuilder()
                .setTerrain(ByteString.copyFromUtf8("123456789"))
                .addAllBlockChanges(List.of(0x5_0021, 0xFFFF_FFFF, 0x8000_1234))
                .build();

        assertThat(ChunkChecksums.computeChecksum(chunk)).isEqualTo(911_789_048);
    }
}
