package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.Population;
import dev.wildhearth.bench.scenario.ClientKind;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.WorldSettings;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** All that a shard needs to reach a cluster. It holds no node key and no token that can create items. */
public record ShardCredentials(
        List<URI> gateways, String trustedCertificates, WorldSettings world, Map<Long, String> tokensByPlayerId) {
    private static final List<String> PERMISSIONS =
            List.of(Actor.TELEPORT_PERMISSION, Actor.REMOTE_PERMISSION, "explode");

    /** Covers the logins before the first phase and the wait for other shards. */
    private static final Duration VALIDITY_MARGIN = Duration.ofHours(2);

    public static ShardCredentials issueCredentials(Cluster cluster, Population population, ShardId shard) {
        TokenIssuer issuer = cluster.createTokenIssuer();
        Instant expiration = Instant.now().plus(VALIDITY_MARGIN).plusSeconds((long)
                population.getScenario().getDurationSeconds());
        Map<Long, String> tokens = population.listShardPlayers(shard.index(), shard.count()).parallelStream()
                .collect(Collectors.toMap(
                        Player::getId,
                        player -> issuer.issueToken(player.getId(), listPermissions(player), expiration)));
        return new ShardCredentials(
                listGateways(cluster),
                DurableFiles.readText(cluster.getDirectory().getTrustedCertificatesFile()),
                cluster.getWorldSettings(),
                tokens);
    }

    static List<String> listPermissions(Player player) {
        return player.kind() == ClientKind.ABUSIVE ? List.of() : PERMISSIONS;
    }

    public static List<URI> listGateways(Cluster cluster) {
        return cluster.getConfig().getNodes(Role.GATEWAY).stream()
                .map(nodeId -> cluster.getConfig().getNode(nodeId).getPlayerUri())
                .toList();
    }

    public static List<InetSocketAddress> resolveAddresses(List<URI> gateways) {
        return gateways.stream()
                .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
                .toList();
    }
}
