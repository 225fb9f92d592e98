package dev.wildhearth.gateway;

import java.math.BigInteger;
import java.net.InetAddress;

/** The IP addresses whose first {@code prefixLength} bits are those of {@code network}. */
public record AddressRange(InetAddress network, int prefixLength) {
    /** Parses one address, or a network such as {@code 10.0.0.0/24}, without a name lookup. {@code field} is for errors. */
    public static AddressRange parse(String field, String text) {
        String[] parts = text.split("/", 2);
        try {
            InetAddress network = InetAddress.ofLiteral(parts[0]);
            int bitCount = Byte.SIZE * network.getAddress().length;
            int prefixLength = parts.length == 1 ? bitCount : Integer.parseUnsignedInt(parts[1]);
            // Java reads the short form 10.0.1 as 10.0.0.1.
            boolean isComplete = parts[0].contains(":") || parts[0].equals(network.getHostAddress());
            if (isComplete && Integer.compareUnsigned(prefixLength, bitCount) <= 0) {
                return new AddressRange(network, prefixLength);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(describeSyntax(field, text), e);
        }
        throw new IllegalArgumentException(describeSyntax(field, text));
    }

    public boolean contains(InetAddress address) {
        byte[] networkBytes = network.getAddress();
        byte[] addressBytes = address.getAddress();
        BigInteger difference = new BigInteger(1, networkBytes).xor(new BigInteger(1, addressBytes));
        return addressBytes.length == networkBytes.length
                && difference.bitLength() <= Byte.SIZE * networkBytes.length - prefixLength;
    }

    private static String describeSyntax(String field, String text) {
        return "%s must list IP addresses, or networks such as 10.0.0.0/24: value=%s".formatted(field, text);
    }
}
