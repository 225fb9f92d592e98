package dev.wildhearth.runtime.config;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Optional;
import java.util.regex.Pattern;

/** Validates the addresses of a host, without a name lookup. {@code field} is the name in the cluster file. */
final class HostAddresses {
    private static final Pattern CHARACTERS = Pattern.compile("[A-Za-z0-9.:-]+");
    private static final Pattern HOST_WITH_PORT = Pattern.compile("(?:[^:]+|\\[.*]):\\d+");
    private static final Pattern LONG_LABEL = Pattern.compile("[^.]{64}");
    private static final int MAX_NAME_LENGTH = 254;

    private HostAddresses() {}

    /** Is sufficient for an address from which nothing is derived. */
    static void requireValidCharacters(String field, String address) {
        if (!CHARACTERS.matcher(address).matches()) {
            throw createSyntaxError(field, address);
        }
    }

    /** Accepts the addresses from which a URI, a socket address and a certificate can be derived. */
    static void requireValidSyntax(String field, String address) {
        requireValidCharacters(field, address);
        if (address.length() > MAX_NAME_LENGTH || LONG_LABEL.matcher(address).find()) {
            throw createError(field, "must have at most 253 characters, and 63 between two dots", address);
        }
        try {
            var _ = new URI("tls", null, address, 1, null, null, null);
        } catch (URISyntaxException _) {
            throw createSyntaxError(field, address);
        }
    }

    /** A socket can also be bound to a short form of an IPv4 address, such as {@code 127.1}. */
    static void requireBindable(String field, String address) {
        requireValidCharacters(field, address);
        if (parseLiteral(address).isEmpty()) {
            requireValidSyntax(field, address);
        }
    }

    /** Also refuses an address that does not identify one host. */
    static void requireReachable(String field, String address) {
        requireValidSyntax(field, address);
        if (address.chars().allMatch(Character::isDigit)) {
            throw createSyntaxError(field, address);
        }
        if (address.equals("255.255.255.255")
                || parseLiteral(address)
                        .filter(literal -> literal.isAnyLocalAddress() || literal.isMulticastAddress())
                        .isPresent()) {
            throw createError(field, "must identify one host; to listen on all interfaces, set bind_address", address);
        }
    }

    private static Optional<InetAddress> parseLiteral(String address) {
        try {
            return Optional.of(InetAddress.ofLiteral(address));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static IllegalArgumentException createSyntaxError(String field, String address) {
        String requirement;
        if (address.contains("://")) {
            requirement = "must be an IP address or a DNS name, not a URL";
        } else if (HOST_WITH_PORT.matcher(address).matches()) {
            requirement = "must have no port, because all ports are derived from base_port";
        } else if (address.startsWith("[")) {
            requirement = "must have no brackets; write an IPv6 address as '::1'";
        } else {
            requirement = "must be an IP address, or a DNS name of ASCII letters, digits, hyphens and dots";
        }
        return createError(field, requirement, address);
    }

    private static IllegalArgumentException createError(String field, String requirement, String address) {
        return new IllegalArgumentException("%s %s: %s=%s".formatted(field, requirement, field, address));
    }
}
