package dev.wildhearth.runtime.tls;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A private key and its certificate chain. Both are in one PEM file, so that one rename replaces them. */
public record Credential(PrivateKey privateKey, List<X509Certificate> chain) {
    private static final String KEY_TYPE = "PRIVATE KEY";
    private static final String CERTIFICATE_TYPE = "CERTIFICATE";

    /** Reads an unencrypted PKCS #8 key (EC or RSA) and its chain. */
    public static Credential load(Path file) {
        var keySpec = new PKCS8EncodedKeySpec(readBlocks(file, KEY_TYPE).getFirst());
        try {
            return new Credential(decodeKey(keySpec), loadCertificates(file));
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
        writeBlocks(file, List.of(), certificates);
    }

    public void save(Path file) {
        writeBlocks(file, List.of(privateKey), chain);
    }

    public X509Certificate getCertificate() {
        return chain.getFirst();
    }

    @Override
    public String toString() {
        return getCertificate().getSubjectX500Principal().getName();
    }

    private static PrivateKey decodeKey(PKCS8EncodedKeySpec keySpec) throws GeneralSecurityException {
        try {
            return KeyFactory.getInstance("EC").generatePrivate(keySpec);
        } catch (InvalidKeySpecException _) {
            return KeyFactory.getInstance("RSA").generatePrivate(keySpec);
        }
    }

    private static List<byte[]> readBlocks(Path file, String type) {
        var blocks = new ArrayList<byte[]>();
        try (var reader = new PemReader(Files.newBufferedReader(file))) {
            for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
                if (block.getType().equals(type)) {
                    blocks.add(block.getContent());
                }
            }
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot be read as PEM: " + e, e);
        }
        if (blocks.isEmpty()) {
            throw new ConfigurationException(file + ": has no PEM block of type " + type);
        }
        return blocks;
    }

    private static void writeBlocks(Path file, List<PrivateKey> keys, List<X509Certificate> certificates) {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            for (PrivateKey key : keys) {
                writer.writeObject(new PemObject(KEY_TYPE, key.getEncoded()));
            }
            for (X509Certificate certificate : certificates) {
                writer.writeObject(new PemObject(CERTIFICATE_TYPE, certificate.getEncoded()));
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot encode PEM: file=" + file, e);
        }
        DurableFiles.replaceFile(file, text.toString());
    }
}
