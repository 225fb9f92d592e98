package dev.wildhearth.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceImage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

    private PartitionFile() {}

    static String formatName(int partition) {
        return String.format(Locale.ROOT, "partition-%04d.zst", partition);
    }

    static boolean hasPartitionName(Path file) {
        return String.valueOf(file.getFileName()).matches("partition-\\d+\\.zst");
    }

    static void writeResources(Path file, PageSource source) throws IOException, InterruptedException {
        try (var output = new DataOutputStream(new ZstdOutputStream(Files.newOutputStream(file)).setChecksum(true))) {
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
    }

    static void readResources(Path file, ImageConsumer consumer) throws IOException {
        try (var input = new DataInputStream(new ZstdInputStream(Files.newInputStream(file)))) {
            for (int length = input.readInt(); length != 0; length = input.readInt()) {
                for (ResourceImage image : PAGE_CODEC.decode(input.readNBytes(length))) {
                    consumer.accept(image);
                }
            }
            // Reaching the end of the stream verifies the Zstandard checksum.
            if (input.read() >= 0) {
                throw new BackupException("data follows the last page: file=" + file);
            }
        }
    }
}
