package dev.wildhearth.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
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
import org.jspecify.annotations.Nullable;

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
                var input = new DataInputStream(new BufferedInputStream(
                        new DigestInputStream(new GZIPInputStream(compressed, BUFFER_BYTES), digest), BUFFER_BYTES))) {
            // The library counts two bytes for each character, and eight for each element of a list.
            long maxBytes = Math.min(MAX_BYTES, Long.BYTES * MAX_DEFLATE_RATIO * Files.size(file));
            CompoundBinaryTag root = BinaryTagIO.reader(maxBytes).read(ValueCounter.wrapInput(input));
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

    /** Creates {@code file} atomically, and never replaces one. */
    static void writeFile(Path file, CompoundBinaryTag root) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new FastGzipStream(compressed)) {
            BinaryTagIO.writer().write(root, output);
        } catch (IOException e) {
            throw new SchematicException("the area cannot be encoded as NBT: cause=" + e, e);
        }
        DurableFiles.createFile(file, new ByteArrayInputStream(compressed.toByteArray()));
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(ByteArrayOutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    /**
     * Counts the values that the library reads. It allocates a list from its declared length, at every level of nesting, so
     * that length is counted in advance. Only a list's header is a byte followed by an int.
     */
    private static final class ValueCounter implements InvocationHandler {
        private static final int VALUES_PER_LIST_ELEMENT = 4;

        private final DataInput input;
        private long valueCount;
        private boolean followsByte;

        private ValueCounter(DataInput input) {
            this.input = input;
        }

        static DataInput wrapInput(DataInput input) {
            return (DataInput) Proxy.newProxyInstance(
                    DataInput.class.getClassLoader(), new Class<?>[] {DataInput.class}, new ValueCounter(input));
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
            Object value;
            try {
                value = method.invoke(input, arguments);
            } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
            }
            valueCount += followsByte && method.getName().equals("readInt") && value instanceof Integer length
                    ? 1 + (long) VALUES_PER_LIST_ELEMENT * Math.max(0, length)
                    : 1;
            followsByte = value instanceof Byte;
            if (valueCount > MAX_VALUE_COUNT) {
                throw new IOException("too many NBT values: max_value_count=" + MAX_VALUE_COUNT);
            }
            return value;
        }
    }
}
