package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Selects loopback ports for a local cluster. Its nodes bind them seconds later, and again after each restart, so a range
 * stays reserved until the selecting process exits. The choice is random, so that stopped clusters rarely collide.
 */
public final class PortRanges {
    private static final int MIN_PORT = 20_000;
    /** Linux assigns outgoing connections the ports from here up. */
    private static final int END_PORT = 32_768;

    /** A process reserves a block of TCP ports by binding the UDP port with the number of its first. */
    private static final int BLOCK_PORT_COUNT = 64;

    /** Ports for nodes that are added to the cluster. */
    private static final int SPARE_PORT_COUNT = 2 * NodeConfig.PORTS_PER_INDEX;

    private static final int MAX_ATTEMPT_COUNT = 200;

    /** An unreachable socket would be closed. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private PortRanges() {}

    /** Returns the first of {@code portCount} consecutive ports that can be bound now and that no process has reserved. */
    public static synchronized int reserveRange(int portCount) {
        int blockCount = Math.ceilDiv(portCount + SPARE_PORT_COUNT, BLOCK_PORT_COUNT);
        int candidateCount = (END_PORT - MIN_PORT) / BLOCK_PORT_COUNT - blockCount + 1;
        var random = new SecureRandom();
        for (int attempt = 0; candidateCount > 0 && attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = MIN_PORT + BLOCK_PORT_COUNT * random.nextInt(candidateCount);
            if (tryReserveBlocks(firstPort, firstPort + blockCount * BLOCK_PORT_COUNT)) {
                return firstPort;
            }
        }
        throw new ConfigurationException("no unused port range; set the base port: portCount=" + portCount);
    }

    /** Tests the ports only once they are reserved, since the test would make another cluster's bind fail. */
    private static boolean tryReserveBlocks(int firstPort, int endPort) {
        var sockets = new ArrayList<DatagramSocket>();
        try {
            for (int port = firstPort; port < endPort; port += BLOCK_PORT_COUNT) {
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            if (IntStream.range(firstPort, endPort).allMatch(PortRanges::canBindPort)) {
                RESERVATIONS.addAll(sockets);
                return true;
            }
        } catch (SocketException _) {
            // Another cluster has reserved one of the blocks.
        }
        sockets.forEach(DatagramSocket::close);
        return false;
    }

    private static boolean canBindPort(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
