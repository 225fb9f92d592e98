package dev.wildhearth.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
    @Test
    void gatheringWriterYieldsSameBytesAsCopyingWriter() {
        var random = new SplittableRandom(1);
        var copyingWriter = new ByteWriter();
        var writer = ByteWriter.createGatheringWriter();
        for (int length : new int[] {100_000, 5, 70_000, 200_000}) {
            byte[] value = new byte[length];
            random.nextBytes(value);
            List.of(copyingWriter, writer).forEach(target -> target.writeBytes(value));
        }
        byte[] expected = copyingWriter.toByteArray();

        ByteBuffer concatenation = ByteBuffer.allocate(writer.size());
        writer.listSegments().forEach(concatenation::put);
        byte[] range = new byte[150_000];
        writer.copyRange(50_000, range, 0, range.length);

        assertThat(writer.listSegments()).hasSize(7);
        assertThat(concatenation.array()).isEqualTo(expected);
        assertThat(range).isEqualTo(Arrays.copyOfRange(expected, 50_000, 200_000));
    }
}
