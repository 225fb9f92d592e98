package dev.wildhearth.backup;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.Credential;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/** Signs text with the administrator's key. A signature is two lines of Base64: its value, and the signer's certificate. */
record BackupSigner(Credential credential) {
    /** Separates these signatures from those of TLS handshakes, which use the same key. */
    private static final String CONTEXT = "Wildhearth backup\n";

    /** Reads the current key, which `keys renew` may have replaced. */
    static BackupSigner loadFrom(ClusterDirectory directory) {
        return new BackupSigner(Credential.load(directory.getCredentialFile(NodeRuntime.ADMIN_ID)));
    }

    String signText(String text) {
        try {
            Signature signature = createSignature(credential.privateKey());
            signature.initSign(credential.privateKey());
            signature.update((CONTEXT + text).getBytes(StandardCharsets.UTF_8));
            Base64.Encoder encoder = Base64.getEncoder();
            return encoder.encodeToString(signature.sign()) + "\n"
                    + encoder.encodeToString(credential.getCertificate().getEncoded()) + "\n";
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign: subject=" + credential, e);
        }
    }

    /** Returns the certificate in {@code encodedSignature} if its key has signed {@code text}. Anyone may have issued it. */
    static Optional<X509Certificate> findSigner(String text, String encodedSignature) {
        List<String> lines = encodedSignature.lines().toList();
        if (lines.size() != 2) {
            return Optional.empty();
        }
        try {
            Base64.Decoder decoder = Base64.getDecoder();
            var certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(decoder.decode(lines.getLast())));
            Signature signature = createSignature(certificate.getPublicKey());
            signature.initVerify(certificate.getPublicKey());
            signature.update((CONTEXT + text).getBytes(StandardCharsets.UTF_8));
            return signature.verify(decoder.decode(lines.getFirst())) ? Optional.of(certificate) : Optional.empty();
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static Signature createSignature(Key key) throws GeneralSecurityException {
        return Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    }
}
