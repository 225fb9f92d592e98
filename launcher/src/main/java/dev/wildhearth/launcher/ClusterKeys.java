package dev.wildhearth.launcher;

import dev.wildhearth.protocol.auth.SigningKeys;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;

/**
 * Creates and rotates the keys of a cluster directory. Replacing the authority takes three steps, each of which must
 * reach every host before the next: {@link #addAuthority}, {@link #renewCredentials}, {@link #retireAuthorities}.
 */
public record ClusterKeys(ClusterDirectory directory) {
    /** Creates an authority that issues all further certificates. Earlier authorities stay trusted. */
    public void addAuthority() {
        installAuthority(Credential.loadCertificates(directory.getTrustedCertificatesFile()));
    }

    /** Replaces the key and certificate of every node, the administrator and the monitor. */
    public void renewCredentials(ClusterConfig config) {
        CertificateAuthority authority = loadAuthority();
        authority
                .issueCredential(NodeRuntime.ADMIN_ID.toString(), List.of())
                .save(directory.getCredentialFile(NodeRuntime.ADMIN_ID));
        authority.issueCredential("monitor", List.of()).save(directory.getMonitorCredentialFile());
        config.getAllNodes().forEach(nodeId -> issueCredentials(config.getNode(nodeId)));
    }

    /** Stops trusting all authorities but the newest, once that has issued every credential. */
    public void retireAuthorities(ClusterConfig config) {
        List<X509Certificate> newestAuthority = loadAuthority().credential().chain();
        for (NodeId nodeId : config.getAllNodes()) {
            if (!isIssuedByAny(directory.getCredentialFile(nodeId), newestAuthority)) {
                throw new ConfigurationException(
                        "a certificate is from an earlier authority; run `keys renew` first: id=" + nodeId);
            }
        }
        Credential.saveCertificates(directory.getTrustedCertificatesFile(), newestAuthority);
    }

    public SigningKeys loadTokenKeys() {
        return SigningKeys.parse(DurableFiles.readText(directory.getTokenSigningKeysFile()));
    }

    public void saveTokenKeys(SigningKeys keys) {
        DurableFiles.replaceFile(directory.getTokenPublicKeysFile(), keys.toPublicJson());
        DurableFiles.replaceFile(directory.getTokenSigningKeysFile(), keys.toPrivateJson());
    }

    void createKeys(ClusterConfig config) {
        installAuthority(List.of());
        renewCredentials(config);
        saveTokenKeys(SigningKeys.generate());
    }

    /** Keeps a player-facing certificate that the operator obtained from another authority. */
    void issueCredentials(NodeConfig node) {
        CertificateAuthority authority = loadAuthority();
        authority
                .issueCredential(node.id().toString(), listAliases(node.host().address()))
                .save(directory.getCredentialFile(node.id()));
        Path playerFile = directory.getPlayerCredentialFile(node.id());
        if (node.id().role() == Role.GATEWAY
                && (!Files.exists(playerFile)
                        || isIssuedByAny(
                                playerFile, Credential.loadCertificates(directory.getTrustedCertificatesFile())))) {
            authority
                    .issueCredential("player endpoint", listAliases(node.host().getEffectivePlayerAddress()))
                    .save(playerFile);
        }
    }

    private void installAuthority(List<X509Certificate> earlierAuthorities) {
        Credential authority = CertificateAuthority.generate().credential();
        Credential.saveCertificates(
                directory.getTrustedCertificatesFile(),
                Stream.concat(authority.chain().stream(), earlierAuthorities.stream())
                        .toList());
        authority.save(directory.getAuthorityFile());
    }

    private CertificateAuthority loadAuthority() {
        return new CertificateAuthority(Credential.load(directory.getAuthorityFile()));
    }

    private static List<String> listAliases(String address) {
        return address.equals("127.0.0.1") ? List.of(address, "localhost") : List.of(address);
    }

    private static boolean isIssuedByAny(Path credentialFile, List<X509Certificate> authorities) {
        var issuer = Credential.loadCertificates(credentialFile).getFirst().getIssuerX500Principal();
        return authorities.stream()
                .anyMatch(authority -> authority.getSubjectX500Principal().equals(issuer));
    }
}
