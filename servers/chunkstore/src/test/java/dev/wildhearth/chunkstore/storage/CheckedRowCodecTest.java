package dev.wildhearth.chunkstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import org.junit.jupiter.api.Test;

class CheckedRowCodecTest {
    private static final Codec<CopyStatus> FIELDS_CODEC = Codecs.derive(CopyStatus.class);
    private static final CheckedRowCodec<CopyStatus> CODEC = new CheckedRowCodec<>(FIELDS_CODEC);
    private static final CopyStatus STATUS = CopyStatus.createVerified(0, 17, 1_799_511_083_308L);

    @Test
    void decodesRowsWithAndWithoutChecksum() {
        assertThat(CODEC.decode(CODEC.encode(STATUS))).isEqualTo(STATUS);
        assertThat(CODEC.decode(FIELDS_CODEC.encode(STATUS))).isEqualTo(STATUS);
    }

    @Test
    void refusesEveryAlteredByte() {
        byte[] row = CODEC.encode(STATUS);
        for (int index = 0; index < row.length; index++) {
            for (int mask = 1; mask < 256; mask++) {
                byte[] alteredRow = row.clone();
                alteredRow[index] ^= (byte) mask;
                assertThatThrownBy(() -> CODEC.decode(alteredRow), "index=%d mask=%d", index, mask)
                        .isInstanceOf(DecodingException.class);
            }
        }
    }
}
