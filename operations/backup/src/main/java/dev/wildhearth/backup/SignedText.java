package dev.wildhearth.backup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A text that is stored after its signature, so that one write replaces both. The first word of each text names its purpose,
 * so a signature is valid for no other.
 */
final class SignedText {
    private final String signature;
    private final String text;

    /** Null until the first verification. A restore checks each of thousands of files several times. */
    private volatile @Nullable Verification verification;

    private record Verification(Optional<X509Certificate> signer) {}

    private SignedText(String signature, String text) {
        this.signature = signature;
        this.text = text;
    }

    static SignedText create(BackupSigner signer, String text) {
        return new SignedText(signer.signText(text), text);
    }

    /** Malformed {@code contents} yield an empty text without a signer. */
    static SignedText parse(byte[] contents) {
        String[] parts = new String(contents, StandardCharsets.UTF_8).split("\n", 3);
        return parts.length == 3 ? new SignedText(parts[0] + "\n" + parts[1] + "\n", parts[2]) : new SignedText("", "");
    }

    static Optional<SignedText> readFrom(Path file) throws IOException {
        return Files.exists(file) ? Optional.of(parse(Files.readAllBytes(file))) : Optional.empty();
    }

    Optional<X509Certificate> findSigner() {
        Verification result = verification;
        if (result == null) {
            result = new Verification(BackupSigner.findSigner(text, signature));
            verification = result;
        }
        return result.signer();
    }

    String getText() {
        return text;
    }

    /** Returns the rest of the text, if it starts with {@code prefix} and {@code trust} accepts its signer. */
    Optional<String> findTrustedSuffix(String prefix, BackupTrust trust) {
        return text.startsWith(prefix) && trust.acceptsSigner(findSigner())
                ? Optional.of(text.substring(prefix.length()))
                : Optional.empty();
    }

    String formatContents() {
        return signature + text;
    }
}
