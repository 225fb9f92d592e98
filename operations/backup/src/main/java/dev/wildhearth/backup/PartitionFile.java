package dev.wildhearth.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.disk.FileDigests;
import dev.wildhearth.world.ResourceImage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** One partition's resources: a Zstandard stream of pages, each after its 32-bit length, and then a length of 0. */
final class PartitionFile {
    /** Receives resources in ascending order of key. */
    interface ImageConsumer {
        void accept(ResourceImage image) throws IOException;
    }

    /** Returns the page that starts at a key. */
    interface PageSource {
        StoreAdminProtocol.ExportPage fetchPage(long startKey) throws InterruptedException;
    }

    private static final Codec<List<ResourceImage>> PAGE_CODEC =
            Codecs.createListCodec(Codecs.derive(ResourceImage.class));

    /** Terrain is compressed already. On such data the default level of 3 takes a quarter of the command's CPU time. */
    private static final int COMPRESSION_LEVEL = 1;

    private PartitionFile() {}

    static String formatName(int partition) {
        return String.format(Locale.ROOT, "partition-%04d.zst", partition);
    }

    static boolean hasPartitionName(Path file) {
        return String.valueOf(file.getFileName()).matches("partition-\\d+\\.zst");
    }

    /** Returns the SHA-256 digest of the durable file. */
    static String writeResources(Path file, PageSource source) throws IOException, InterruptedException {
        MessageDigest digest = FileDigests.createSha256();
        try (var output = new DataOutputStream(
                new ZstdOutputStream(new DigestOutputStream(Files.newOutputStream(file), digest), COMPRESSION_LEVEL)
                        .setChecksum(true))) {
            Optional<Long> nextKey = Optional.of(0L);
            while (nextKey.isPresent()) {
                StoreAdminProtocol.ExportPage page = source.fetchPage(nextKey.get());
                byte[] encoding = PAGE_CODEC.encode(page.images());
                output.writeInt(encoding.length);
                output.write(encoding);
                nextKey = page.nextKey();
            }
            output.writeInt(0);
        }
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Reads the file once, so what {@code consumer} has received is known to be right only after a normal return. */
    static void readResources(ChecksumList checksums, int partition, ImageConsumer consumer) throws IOException {
        String fileName = formatName(partition);
        MessageDigest digest = FileDigests.createSha256();
        try (var input = new DataInputStream(new ZstdInputStream(
                new DigestInputStream(Files.newInputStream(checksums.directory().resolve(fileName)), digest)))) {
            for (int length = input.readInt(); length != 0; length = input.readInt()) {
                for (ResourceImage image : PAGE_CODEC.decode(readPage(input, length))) {
                    consumer.accept(image);
                }
            }
            // Reaching the end of the stream verifies the Zstandard checksum.
            if (input.read() >= 0) {
                throw new BackupException("data follows the last page: file=" + fileName);
            }
        } catch (IOException | RuntimeException e) {
            // Damage can cause any failure of the decoding or of the consumer, and is the more useful message.
            if (!Thread.currentThread().isInterrupted()) {
                var _ = checksums.verifyFile(fileName);
            }
            throw e;
        }
        checksums.verifyDigest(fileName, HexFormat.of().formatHex(digest.digest()));
    }

    private static byte[] readPage(DataInputStream input, int length) throws IOException {
        if (length < 0 || length > Protocol.MAX_MESSAGE_BYTES) {
            throw new BackupException("a page has an invalid length: length=" + length);
        }
        byte[] page = new byte[length];
        input.readFully(page);
        return page;
    }
}
