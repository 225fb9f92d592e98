package dev.wildhearth.client.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.protocol.ChunkSnapshot;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The file of one cached chunk: a format version, a CRC-32C and a {@link ChunkSnapshot}. The checksum also covers the
 * file's name, so a file is valid only for its own world and coordinates.
 */
final class ChunkFile {
    /** The names of chunk files, and of temporary ones. No other file is ever deleted. */
    static final Pattern NAME_PATTERN = Pattern.compile("\\p{XDigit}*_\\d+_\\d+\\.chunk(\\d+\\.tmp)?");

    /** The largest message of the protocol. */
    static final int MAX_BYTES = 8 << 20;

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private ChunkFile() {}

    static String formatName(ByteString worldId, int chunkX, int chunkZ) {
        return HexFormat.of().formatHex(worldId.toByteArray()) + "_" + chunkX + "_" + chunkZ + ".chunk";
    }

    static byte[] encodeChunk(String name, ChunkSnapshot chunk) {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + chunk.getSerializedSize());
        content.put(HEADER_BYTES, chunk.toByteArray());
        return content.putInt(FORMAT_VERSION)
                .putInt(computeChecksum(name, content.array()))
                .array();
    }

    /** Returns nothing if the file is damaged, incomplete, misnamed or of another format. */
    static Optional<ChunkSnapshot> decodeChunk(String name, byte[] content) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES
                || buffer.getInt() != FORMAT_VERSION
                || buffer.getInt() != computeChecksum(name, content)) {
            return Optional.empty();
        }
        try {
            return Optional.of(ChunkSnapshot.parseFrom(buffer));
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    private static int computeChecksum(String name, byte[] content) {
        var checksum = new CRC32C();
        checksum.update(name.getBytes(StandardCharsets.US_ASCII));
        checksum.update(content, HEADER_BYTES, content.length - HEADER_BYTES);
        return (int) checksum.getValue();
    }
}
