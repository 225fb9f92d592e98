package dev.wildhearth.schematic;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import net.kyori.adventure.nbt.BinaryTagIO;
import net.kyori.adventure.nbt.CompoundBinaryTag;

/** Reads and writes gzip-compressed NBT in bounded memory and time. The library limits the nesting to 512 levels. */
final class NbtFile {
    /** Limit on the decompressed size. The library copies each array once, and so does its user. */
    static final long MAX_BYTES = Math.min(2_000_000_000, Runtime.getRuntime().maxMemory() / 4);

    /** A byte of NBT can become a hundred bytes of objects, so the number of values has its own limit. */
    static final long MAX_VALUE_COUNT = Math.min(1 << 25, Runtime.getRuntime().maxMemory() / 256);

    private static final int MAX_DEFLATE_RATIO = 1032;
    private static final int BUFFER_BYTES = 1 << 16;

    private NbtFile() {}

    /** Returns the root tag, and adds the decompressed bytes to {@code digest}. */
    static CompoundBinaryTag readFile(Path file, MessageDigest digest) {
        if (!Files.isRegularFile(file)) {
            throw new SchematicException("the schematic does not exist, or is no regular file: file=" + file);
        }
        try (InputStream compressed = Files.newInputStream(file);
                var input = new DataInputStream(new ValueCounter(new BufferedInputStream(
                        new DigestInputStream(new GZIPInputStream(compressed, BUFFER_BYTES), digest), BUFFER_BYTES)))) {
            // The library counts two bytes for each character, and eight for each element of a list.
            long maxBytes = Math.min(MAX_BYTES, Long.BYTES * MAX_DEFLATE_RATIO * Files.size(file));
            CompoundBinaryTag root = BinaryTagIO.reader(maxBytes).read((DataInput) input);
            // Reaching the end verifies the checksum.
            if (input.read() >= 0) {
                throw new IOException("data follows the root tag");
            }
            return root;
        } catch (EOFException e) {
            throw new SchematicException("the file is truncated: file=" + file, e);
        } catch (ZipException e) {
            throw new SchematicException(
                    "the file is not gzip-compressed, or is damaged: file=%s cause=%s".formatted(file, e.getMessage()),
                    e);
        } catch (IOException | IllegalArgumentException | NegativeArraySizeException e) {
            throw new SchematicException(
                    "the file is unreadable, is not valid NBT, or exceeds a limit: file=%s max_bytes=%d cause=%s"
                            .formatted(file, MAX_BYTES, e),
                    e);
        }
    }

    /** Creates {@code file} atomically. */
    static void writeFile(Path file, CompoundBinaryTag root) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new FastGzipStream(compressed)) {
            BinaryTagIO.writer().write(root, output);
        } catch (IOException e) {
            throw new SchematicException("the area cannot be encoded as NBT: cause=" + e, e);
        }
        DurableFiles.replaceFile(file, new ByteArrayInputStream(compressed.toByteArray()));
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(ByteArrayOutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    /** The library reads each type, length, name, number and byte array with one call. */
    private static final class ValueCounter extends FilterInputStream {
        private long valueCount;

        ValueCounter(InputStream input) {
            super(input);
        }

        @Override
        public int read() throws IOException {
            countValue();
            return in.read();
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            countValue();
            return in.read(buffer, offset, length);
        }

        private void countValue() throws IOException {
            if (++valueCount > MAX_VALUE_COUNT) {
                throw new IOException("too many NBT values: max_value_count=" + MAX_VALUE_COUNT);
            }
        }
    }
}
