package dev.wildhearth.cli.keys;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Issues player tokens with the cluster's own key. */
@Command(name = "token", description = "Issues player tokens.")
public final class TokenCommand {
    @Command(name = "issue", description = "Prints a signed token for one player.")
    void issueToken(
            @Mixin DirectoryOption option,
            @Option(names = "--player", required = true, paramLabel = "ID", description = "The player id.")
                    long playerId,
            @Option(
                            names = "--permission",
                            paramLabel = "NAME",
                            split = ",",
                            description = "Permissions beyond those of an ordinary player.")
                    @Nullable
                    List<String> permissions,
            @Option(
                            names = "--validity",
                            paramLabel = "DURATION",
                            defaultValue = "24h",
                            description = "How long the token can be used to log in.")
                    Duration validity) {
        try (Cluster cluster = option.openCluster()) {
            option.getOutput()
                    .println(cluster.createTokenIssuer()
                            .issueToken(
                                    playerId,
                                    Objects.requireNonNullElse(permissions, List.of()),
                                    Instant.now().plus(validity)));
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException("cannot issue the token: " + e.getMessage(), e);
        }
    }
}
