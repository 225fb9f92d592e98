package dev.wildhearth.checker.format;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.function.Consumer;

/** Reads the files of {@link EvidenceWriter}. Every method throws {@link EvidenceException} on an unusable file. */
public final class EvidenceReader {
    private static final int MAX_BLOCK_BYTES = 64 << 20;

    private EvidenceReader() {}

    public static <T> void readRecords(Path file, Class<T> recordType, Consumer<? super T> consumer) {
        Codec<T> codec = Codecs.derive(recordType);
        try (var input = new DataInputStream(new ZstdInputStreamNoFinalizer(Files.newInputStream(file)))) {
            int magic = input.readInt();
            int version = input.readInt();
            if (magic != EvidenceWriter.MAGIC || version != EvidenceWriter.FORMAT_VERSION) {
                throw new IOException("unsupported format: magic=%x version=%d".formatted(magic, version));
            }
            for (int blockBytes = input.readInt(); blockBytes != 0; blockBytes = input.readInt()) {
                var reader = new ByteReader(readBlock(input, blockBytes));
                while (reader.hasRemaining()) {
                    consumer.accept(codec.read(reader));
                }
            }
            // Reading to the end of the frame verifies its checksum.
            if (input.read() >= 0) {
                throw new IOException("data follows the end marker");
            }
        } catch (IOException | DecodingException e) {
            throw new EvidenceException(file, e);
        }
    }

    public static <T> T readOnlyRecord(Path file, Class<T> recordType) {
        var records = new ArrayList<T>();
        readRecords(file, recordType, records::add);
        if (records.size() != 1) {
            throw new EvidenceException(file, new IOException("expected one record: recordCount=" + records.size()));
        }
        return records.getFirst();
    }

    private static byte[] readBlock(DataInputStream input, int blockBytes) throws IOException {
        if (blockBytes < 0 || blockBytes > MAX_BLOCK_BYTES) {
            throw new IOException("invalid block: blockBytes=" + blockBytes);
        }
        byte[] block = new byte[blockBytes];
        input.readFully(block);
        return block;
    }
}
