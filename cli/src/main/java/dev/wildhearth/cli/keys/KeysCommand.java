package dev.wildhearth.cli.keys;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.ClusterKeys;
import dev.wildhearth.protocol.auth.SigningKeys;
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
        new ClusterKeys(option.getDirectory()).addAuthority();
        option.getOutput().println("Added an authority. Once every host and client has keys/ca.crt, run `keys renew`.");
    }

    @Command(name = "renew", description = "Replaces all keys and certificates with ones from the newest authority.")
    void renewCredentials(@Mixin DirectoryOption option) {
        new ClusterKeys(option.getDirectory())
                .renewCredentials(option.getDirectory().loadConfig());
        option.getOutput().println("Renewed all certificates.");
    }

    @Command(name = "retire-ca", description = "Stops trusting all authorities but the newest.")
    void retireAuthorities(@Mixin DirectoryOption option) {
        new ClusterKeys(option.getDirectory())
                .retireAuthorities(option.getDirectory().loadConfig());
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
        var keys = new ClusterKeys(option.getDirectory());
        SigningKeys tokenKeys = update.apply(keys.loadTokenKeys());
        keys.saveTokenKeys(tokenKeys);
        option.getOutput().println("Token keys, newest first: " + String.join(" ", tokenKeys.getKeyIds()));
    }
}
