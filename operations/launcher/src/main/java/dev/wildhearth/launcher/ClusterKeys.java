package dev.wildhearth.launcher;

import dev.wildhearth.protocol.auth.SigningKeys;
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
import java.util.ArrayList;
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
        var files = new ArrayList<>(
                List.of(directory.getCredentialFile(NodeRuntime.ADMIN_ID), directory.getMonitorCredentialFile()));
        config.getAllNodes().forEach(nodeId -> files.add(directory.getCredentialFile(nodeId)));
        config.getNodes(Role.GATEWAY).stream()
                .map(directory::getPlayerCredentialFile)
                .filter(file -> !CertificateAuthority.isExternal(file))
                .forEach(files::add);
        for (Path file : files) {
            if (!Files.exists(file)
                    || Credential.load(file).findIssuer(newestAuthority).isEmpty()) {
                throw new ConfigurationException(
                        "a certificate is not from the newest authority; run `keys renew` first: file=" + file);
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
        if (node.id().role() == Role.GATEWAY && !CertificateAuthority.isExternal(playerFile)) {
            authority
                    .issuePlayerCredential(listAliases(node.host().getEffectivePlayerAddress()))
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
}
