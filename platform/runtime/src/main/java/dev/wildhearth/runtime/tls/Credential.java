package dev.wildhearth.runtime.tls;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A private key and its certificate chain. Both are in one PEM file, so that one rename replaces them. */
public record Credential(PrivateKey privateKey, List<X509Certificate> chain) {
    private static final String KEY_TYPE = "PRIVATE KEY";
    private static final String CERTIFICATE_TYPE = "CERTIFICATE";

    /** Reads an unencrypted PKCS #8 key (EC or RSA) and its chain. */
    public static Credential load(Path file) {
        var keySpec = new PKCS8EncodedKeySpec(readBlocks(file, KEY_TYPE).getFirst());
        try {
            var credential = new Credential(decodeKey(keySpec), loadCertificates(file));
            if (!credential.hasMatchingKey()) {
                throw new ConfigurationException("%s: the private key does not match the first certificate: subject=%s"
                        .formatted(file, credential));
            }
            return credential;
        } catch (GeneralSecurityException e) {
            throw new ConfigurationException(file + ": invalid private key: " + e.getMessage(), e);
        }
    }

    public static List<X509Certificate> loadCertificates(Path file) {
        var certificates = new ArrayList<X509Certificate>();
        try {
            var factory = CertificateFactory.getInstance("X.509");
            for (byte[] block : readBlocks(file, CERTIFICATE_TYPE)) {
                certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
            }
        } catch (GeneralSecurityException e) {
            throw new ConfigurationException(file + ": invalid certificate: " + e.getMessage(), e);
        }
        return certificates;
    }

    public static void saveCertificates(Path file, List<X509Certificate> certificates) {
        DurableFiles.replaceFile(file, formatCertificates(certificates));
    }

    public void save(Path file) {
        DurableFiles.replaceFile(file, formatBlock(KEY_TYPE, privateKey.getEncoded()) + formatCertificates(chain));
    }

    public X509Certificate getCertificate() {
        return chain.getFirst();
    }

    @Override
    public String toString() {
        return getCertificate().getSubjectX500Principal().getName();
    }

    /** Returns the earliest expiration in the chain. */
    public Instant getExpiration() {
        return Collections.min(chain.stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .toList());
    }

    /** Returns the certificate among {@code authorities} that has signed this chain. */
    public Optional<X509Certificate> findIssuer(List<X509Certificate> authorities) {
        return authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .findFirst();
    }

    private boolean hasMatchingKey() throws GeneralSecurityException {
        if (!privateKey.getAlgorithm().equals(getCertificate().getPublicKey().getAlgorithm())) {
            return false;
        }
        var signature =
                Signature.getInstance(privateKey.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(privateKey);
        byte[] signatureBytes = signature.sign();
        signature.initVerify(getCertificate().getPublicKey());
        try {
            return signature.verify(signatureBytes);
        } catch (SignatureException _) {
            // The keys have different sizes.
            return false;
        }
    }

    private static PrivateKey decodeKey(PKCS8EncodedKeySpec keySpec) throws GeneralSecurityException {
        try {
            return KeyFactory.getInstance("EC").generatePrivate(keySpec);
        } catch (InvalidKeySpecException _) {
            return KeyFactory.getInstance("RSA").generatePrivate(keySpec);
        }
    }

    /** Bouncy Castle has a PEM reader, but verifying its signed jar would slow the start of every node. */
    private static List<byte[]> readBlocks(Path file, String type) {
        List<byte[]> blocks;
        try {
            String text = Files.readString(file);
            if (text.split("-----BEGIN ", -1).length != text.split("-----END [A-Z ]+-----", -1).length) {
                throw new ConfigurationException(file + ": has an incomplete PEM block");
            }
            blocks = Pattern.compile("-----BEGIN %1$s-----([^-]+)-----END %1$s-----".formatted(type))
                    .matcher(text)
                    .results()
                    .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                    .toList();
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigurationException(file + ": cannot be read as PEM: " + e, e);
        }
        if (blocks.isEmpty()) {
            throw new ConfigurationException(file + ": has no PEM block of type " + type);
        }
        return blocks;
    }

    private static String formatCertificates(List<X509Certificate> certificates) {
        var text = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            try {
                text.append(formatBlock(CERTIFICATE_TYPE, certificate.getEncoded()));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(
                        "cannot encode a certificate: subject=" + certificate.getSubjectX500Principal(), e);
            }
        }
        return text.toString();
    }

    private static String formatBlock(String type, byte[] contents) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents);
        return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
    }
}
