package dev.wildhearth.checker.format;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes an evidence file: one checksummed Zstandard frame that holds a magic number, the format version,
 * length-prefixed blocks of records, and an empty block that marks the file as complete. Not thread-safe.
 */
public final class EvidenceWriter<T> implements AutoCloseable {
    /** "WHEV" in ASCII. */
    static final int MAGIC = 0x57484556;

    static final int FORMAT_VERSION = 1;
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int COMPRESSION_LEVEL = 1;

    private final Path file;
    private final Codec<T> codec;
    private final DataOutputStream output;
    private final ByteWriter block = new ByteWriter();

    /** Creates or replaces {@code file}, and creates its directory. */
    public EvidenceWriter(Path file, Class<T> recordType) {
        this.file = file;
        codec = Codecs.derive(recordType);
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            var fileOutput = new BufferedOutputStream(Files.newOutputStream(file));
            output = new DataOutputStream(
                    new ZstdOutputStreamNoFinalizer(fileOutput, COMPRESSION_LEVEL).setChecksum(true));
            output.writeInt(MAGIC);
            output.writeInt(FORMAT_VERSION);
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    public static <T> void writeRecords(Path file, Class<T> recordType, List<? extends T> records) {
        try (var writer = new EvidenceWriter<>(file, recordType)) {
            records.forEach(writer::appendRecord);
        }
    }

    public void appendRecord(T record) {
        codec.write(block, record);
        if (block.size() >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    @Override
    public void close() {
        try (output) {
            if (block.size() > 0) {
                writeBlock();
            }
            output.writeInt(0);
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    private void writeBlock() {
        try {
            output.writeInt(block.size());
            output.write(block.getBuffer(), 0, block.size());
            block.clear();
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    private UncheckedIOException createWriteException(IOException cause) {
        return new UncheckedIOException("cannot write evidence: file=" + file, cause);
    }
}
