package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.stream.IntStream;

/** Selects loopback ports at random, so that several local clusters rarely collide, even while some are stopped. */
public final class PortRanges {
    private static final int MIN_PORT = 20_000;
    /** Linux assigns outgoing connections the ports from here up. */
    private static final int END_PORT = 32_768;

    private static final int MAX_ATTEMPT_COUNT = 200;

    private PortRanges() {}

    /** Returns the first of {@code portCount} consecutive ports that can be bound now. */
    public static int findUnusedRange(int portCount) {
        return new SecureRandom()
                .ints(MAX_ATTEMPT_COUNT, MIN_PORT, END_PORT - portCount)
                .filter(firstPort ->
                        IntStream.range(firstPort, firstPort + portCount).allMatch(PortRanges::canBindPort))
                .findFirst()
                .orElseThrow(() ->
                        new ConfigurationException("no unused port range; set the base port: portCount=" + portCount));
    }

    private static boolean canBindPort(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
