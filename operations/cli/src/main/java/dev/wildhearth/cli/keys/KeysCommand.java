package dev.wildhearth.cli.keys;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.ClusterKeys;
import dev.wildhearth.launcher.CommandLock;
import dev.wildhearth.protocol.auth.SigningKeys;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.nio.file.Files;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Rotates keys. Running nodes use changed files for their next connection, so no step needs a restart. */
@Command(
        name = "keys",
        description = "Rotates certificates and token keys. Copy the files to every host after each step.")
public final class KeysCommand {
    @Command(name = "add-ca", description = "Creates and trusts a new certificate authority.")
    void addAuthority(@Mixin DirectoryOption option) {
        changeKeys(option, ClusterKeys::addAuthority);
        option.getOutput().println("Added an authority. Once every host and client has keys/ca.crt, run `keys renew`.");
    }

    @Command(name = "renew", description = "Replaces all keys and certificates with ones from the newest authority.")
    void renewCredentials(@Mixin DirectoryOption option) {
        changeKeys(option, keys -> keys.renewCredentials(keys.directory().loadConfig()));
        option.getOutput().println("Renewed all certificates.");
    }

    @Command(name = "retire-ca", description = "Stops trusting all authorities but the newest.")
    void retireAuthorities(@Mixin DirectoryOption option) {
        changeKeys(option, keys -> keys.retireAuthorities(keys.directory().loadConfig()));
        option.getOutput()
                .println("Earlier certificates can open no connection. `cluster restart` ends the open ones.");
    }

    @Command(
            name = "add-token-key",
            description = "Signs new player tokens with a new key. Existing tokens stay valid.")
    void addTokenKey(@Mixin DirectoryOption option) {
        updateTokenKeys(option, SigningKeys::withNewKey);
    }

    @Command(name = "retire-token-keys", description = "Revokes the player tokens of all keys but the newest.")
    void retireTokenKeys(@Mixin DirectoryOption option) {
        updateTokenKeys(option, SigningKeys::withoutOldKeys);
    }

    private static void updateTokenKeys(DirectoryOption option, UnaryOperator<SigningKeys> update) {
        changeKeys(option, keys -> {
            SigningKeys tokenKeys = update.apply(keys.loadTokenKeys());
            keys.saveTokenKeys(tokenKeys);
            option.getOutput().println("Token keys, newest first: " + String.join(" ", tokenKeys.getKeyIds()));
        });
    }

    private static void changeKeys(DirectoryOption option, Consumer<ClusterKeys> change) {
        ClusterDirectory directory = option.getDirectory();
        try (var _ = CommandLock.acquire(directory)) {
            if (!Files.exists(directory.getAuthorityFile())) {
                throw new ConfigurationException("keys change only in the administrator's directory: missing_file="
                        + directory.getAuthorityFile());
            }
            change.accept(new ClusterKeys(directory));
        }
    }
}
