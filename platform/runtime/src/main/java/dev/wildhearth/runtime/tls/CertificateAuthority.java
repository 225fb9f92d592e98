package dev.wildhearth.runtime.tls;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** Issues a cluster's P-256 certificates. A node's common name is its id, which includes its role. */
public record CertificateAuthority(Credential credential) {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Apple's platforms refuse a server certificate that is valid for more than 825 days, {@link #BACKDATING} included. */
    private static final Duration PLAYER_VALIDITY = Duration.ofDays(800);

    public static final String PLAYER_COMMON_NAME = "player endpoint";

    /** Certificates are valid from this long before their creation, to tolerate wrong clocks. */
    private static final Duration BACKDATING = Duration.ofDays(7);

    private static final SecureRandom RANDOM = new SecureRandom();

    public static CertificateAuthority generate() {
        String name = "Wildhearth CA " + HexFormat.of().toHexDigits(RANDOM.nextLong());
        return new CertificateAuthority(createCredential(name, List.of(), VALIDITY, null));
    }

    /** Issues a client credential, which is also a server credential for each of {@code addresses}. */
    public Credential issueCredential(String commonName, List<String> addresses) {
        return issueCredential(commonName, addresses, VALIDITY);
    }

    /** Issues the credential that a gateway presents to players. */
    public Credential issuePlayerCredential(List<String> addresses) {
        return issueCredential(PLAYER_COMMON_NAME, addresses, PLAYER_VALIDITY);
    }

    public Credential issueCredential(String commonName, List<String> addresses, Duration validity) {
        return createCredential(commonName, addresses, validity, credential);
    }

    /** Returns whether {@code playerCredentialFile} exists, and the operator obtained it from another authority. */
    public static boolean isExternal(Path playerCredentialFile) {
        return Files.exists(playerCredentialFile)
                && !Credential.loadCertificates(playerCredentialFile)
                        .getFirst()
                        .getSubjectX500Principal()
                        .equals(new X500Principal("CN=" + PLAYER_COMMON_NAME));
    }

    /** Creates a self-signed authority if {@code issuer} is null. */
    private static Credential createCredential(
            String commonName, List<String> addresses, Duration validity, @Nullable Credential issuer) {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
            KeyPair keys = generator.generateKeyPair();
            KeyPair issuerKeys =
                    issuer == null ? keys : new KeyPair(issuer.getCertificate().getPublicKey(), issuer.privateKey());
            var subject = new X500Principal("CN=" + commonName);
            var identifiers = new JcaX509ExtensionUtils();
            Instant now = Instant.now();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                            issuer == null ? subject : issuer.getCertificate().getSubjectX500Principal(),
                            new BigInteger(127, RANDOM),
                            Date.from(now.minus(BACKDATING)),
                            Date.from(now.plus(validity)),
                            subject,
                            keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null))
                    .addExtension(
                            Extension.keyUsage,
                            true,
                            new KeyUsage(issuer == null ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.subjectKeyIdentifier,
                            false,
                            identifiers.createSubjectKeyIdentifier(keys.getPublic()))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            identifiers.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
            if (issuer != null) {
                addEndpointExtensions(builder, addresses);
            }
            var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate());
            return new Credential(
                    keys.getPrivate(),
                    List.of(new JcaX509CertificateConverter().getCertificate(builder.build(signer))));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create a certificate: commonName=" + commonName, e);
        }
    }

    private static void addEndpointExtensions(X509v3CertificateBuilder builder, List<String> addresses)
            throws IOException {
        var purposes = new ArrayList<>(List.of(KeyPurposeId.id_kp_clientAuth));
        if (!addresses.isEmpty()) {
            purposes.add(KeyPurposeId.id_kp_serverAuth);
            GeneralName[] names = addresses.stream()
                    .distinct()
                    .map(address -> new GeneralName(
                            NetUtil.createByteArrayFromIpAddressString(address) == null
                                    ? GeneralName.dNSName
                                    : GeneralName.iPAddress,
                            address))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        builder.addExtension(
                Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes.toArray(KeyPurposeId[]::new)));
    }
}
