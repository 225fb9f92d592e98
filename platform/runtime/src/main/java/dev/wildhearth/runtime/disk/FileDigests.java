package dev.wildhearth.runtime.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes the digests of files. */
public final class FileDigests {
    private FileDigests() {}

    /** Returns the digest in lower-case hexadecimal, as {@code sha256sum} prints it. */
    public static String computeSha256(Path file) throws IOException {
        try (var input = new DigestInputStream(Files.newInputStream(file), createSha256())) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
