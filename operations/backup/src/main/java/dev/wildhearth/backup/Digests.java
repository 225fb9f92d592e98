package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.FileDigests;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** SHA-256 digests of data in memory, in hexadecimal digits. */
final class Digests {
    static final int DIGIT_COUNT = 64;

    private Digests() {}

    static String computeDigest(byte[] contents) {
        return HexFormat.of().formatHex(FileDigests.createSha256().digest(contents));
    }

    static String computeDigest(String text) {
        return computeDigest(text.getBytes(StandardCharsets.UTF_8));
    }
}
