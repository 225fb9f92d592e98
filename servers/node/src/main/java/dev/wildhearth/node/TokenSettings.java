package dev.wildhearth.node;

import dev.wildhearth.protocol.auth.IssuerScope;
import dev.wildhearth.protocol.auth.TokenIssuer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code tokens} section.
 *
 * @param issuers each further issuer of player tokens, by its {@code iss} claim
 */
public record TokenSettings(Map<String, Issuer> issuers) {
    /**
     * One issuer.
     *
     * @param keySet its JWK set file, relative to the cluster directory
     * @param playerIds one id or an inclusive range, such as {@code 1..999999}
     * @param permissions those that its tokens may have; {@code *} allows all
     * @param sharesPlayersWith the other issuers for which a player id names the same account
     */
    public record Issuer(String keySet, String playerIds, List<String> permissions, List<String> sharesPlayersWith) {
        private static final Pattern RANGE = Pattern.compile("(\\d{1,19})(?:\\.\\.(\\d{1,19}))?");

        public Issuer {
            var _ = parseScope(playerIds, permissions);
            if (keySet.isEmpty() || keySet.contains("\0")) {
                throw new IllegalArgumentException("key_set must be the path of a file: key_set=" + keySet);
            }
        }

        /** The short form, for a cluster's only issuer: it has every player id and permission. */
        public Issuer(String keySet) {
            this(
                    keySet,
                    "1.." + IssuerScope.UNRESTRICTED.maxPlayerId(),
                    IssuerScope.UNRESTRICTED.permissions(),
                    List.of());
        }

        IssuerScope getScope() {
            return parseScope(playerIds, permissions);
        }

        private static IssuerScope parseScope(String playerIds, List<String> permissions) {
            Matcher matcher = RANGE.matcher(playerIds);
            String problem =
                    "player_ids must be an id below 2^63 or a range such as 1..999999: player_ids=" + playerIds;
            if (!matcher.matches()) {
                throw new IllegalArgumentException(problem);
            }
            try {
                return new IssuerScope(
                        Long.parseLong(matcher.group(1)),
                        Long.parseLong(Objects.requireNonNullElse(matcher.group(2), matcher.group(1))),
                        permissions);
            } catch (NumberFormatException e) {
                throw new IllegalArgumentException(problem, e);
            }
        }
    }

    public TokenSettings {
        if (issuers.containsKey(TokenIssuer.ISSUER)) {
            throw new IllegalArgumentException(
                    "issuers must not contain the built-in issuer: issuer=" + TokenIssuer.ISSUER);
        }
        var earlierIssuers = new LinkedHashMap<String, Issuer>();
        issuers.forEach((name, issuer) -> {
            earlierIssuers.forEach((otherName, other) -> {
                if (other.getScope().sharesPlayerWith(issuer.getScope())
                        && !issuer.sharesPlayersWith().contains(otherName)
                        && !other.sharesPlayersWith().contains(name)) {
                    throw new IllegalArgumentException(
                            "two issuers share player ids; write each as {key_set: FILE, player_ids: FIRST..LAST, permissions: [NAME]}, and add shares_players_with: [ISSUER] if their accounts are the same: issuer=%s other_issuer=%s"
                                    .formatted(name, otherName));
                }
            });
            earlierIssuers.put(name, issuer);
        });
    }

    /** Returns the issuers' key set files, relative to the cluster directory. */
    public List<String> getKeySetFiles() {
        return issuers.values().stream().map(Issuer::keySet).toList();
    }
}
