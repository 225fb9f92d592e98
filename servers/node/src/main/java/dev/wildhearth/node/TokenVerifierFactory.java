package dev.wildhearth.node;

import dev.wildhearth.protocol.auth.IssuerScope;
import dev.wildhearth.protocol.auth.JwtVerifier;
import dev.wildhearth.protocol.auth.PublicKeySet;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.ReloadingValue;
import dev.wildhearth.runtime.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/** Creates a gateway's token verifier, whose keys follow the issuers' key set files. */
record TokenVerifierFactory(ClusterDirectory directory, FileMonitor monitor) {
    TokenVerifier createVerifier(TokenSettings settings, long instanceId) {
        var issuersByName = new HashMap<String, JwtVerifier.TrustedIssuer>();
        issuersByName.put(
                TokenIssuer.ISSUER, watchIssuer(directory.getTokenPublicKeysFile(), IssuerScope.UNRESTRICTED));
        settings.issuers()
                .forEach((name, issuer) -> issuersByName.put(
                        name, watchIssuer(directory.root().resolve(issuer.keySet()), issuer.getScope())));
        return new JwtVerifier(instanceId, issuersByName);
    }

    private JwtVerifier.TrustedIssuer watchIssuer(Path file, IssuerScope scope) {
        ReloadingValue<PublicKeySet> keys = monitor.watchFiles(List.of(file), () -> loadKeySet(file));
        monitor.addWarningSource(() -> keys.getLoadedValue().getSkippedKeyReasons().stream()
                .map(reason -> "skipping an unusable token key: file=%s %s".formatted(file, reason))
                .toList());
        monitor.addWarningSource(() -> keys.findFailure().stream()
                .map(_ -> "refusing logins until the token keys can be read: file=" + file)
                .toList());
        // An unreadable file may be an attempt to remove a key, so the previous keys admit no further login.
        return new JwtVerifier.TrustedIssuer(
                () -> Optional.of(keys.get()).filter(_ -> keys.findFailure().isEmpty()), keys::getLoadedValue, scope);
    }

    /** Follows a byte order mark, which Windows tools write. */
    static PublicKeySet loadKeySet(Path file) {
        try {
            return PublicKeySet.parse(TextFiles.readText(file));
        } catch (IOException | ParseException e) {
            throw new ConfigurationException("%s: cannot be read as a JWK set: %s".formatted(file, e), e);
        }
    }
}
