package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.operations.PrometheusMetrics;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.runtime.tls.TlsContexts;
import dev.wildhearth.testing.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameResolutionTest {
    /** Runs in a new JVM, whose only source of names is the hosts file {@code arguments[0]}. */
    public static final class Resolver {
        private Resolver() {}

        public static void main(String[] arguments) throws IOException {
            NameResolution.disableCache();
            for (String entry : List.of("", "127.0.0.2 node.test", "127.0.0.3 node.test")) {
                Files.writeString(Path.of(arguments[0]), entry + "\n");
                try {
                    System.out.println(InetAddress.getAllByName("node.test")[0].getHostAddress());
                } catch (UnknownHostException _) {
                    System.out.println("unknown");
                }
            }
        }
    }

    /** Runs like {@link Resolver}, and prints whether a node that listens on its name's second address seems stopped. */
    public static final class Prober {
        private Prober() {}

        public static void main(String[] arguments) throws Exception {
            Path hostsFile = Files.writeString(Path.of(arguments[0]), "127.0.0.2 node.test\n127.0.0.3 node.test\n");
            var authority = CertificateAuthority.generate();
            var tls = new TlsContexts(hostsFile.resolveSibling("node.pem"), hostsFile.resolveSibling("authority.pem"));
            authority.issueCredential("lock-1", List.of("node.test")).save(tls.credentialFile());
            Credential.saveCertificates(
                    tls.trustedCertificatesFile(),
                    List.of(authority.credential().getCertificate()));
            try (var listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.3"));
                    var loop = new NettyEventLoop("prober", Throwable::printStackTrace)) {
                var host = new HostConfig("host", "node.test", "127.0.0.3", "", "zone", List.of("lock-0"));
                var node = new NodeConfig(new NodeId(Role.LOCK, 0), host, listener.getLocalPort());
                var network = new NettyNetwork(
                        loop,
                        1,
                        ClusterVersion.createForTool(Release.CURRENT),
                        tls,
                        _ -> Optional.of(node),
                        new PrometheusMetrics(),
                        _ -> TrafficGate.OPEN);
                var isRefused = new CompletableFuture<Boolean>();
                loop.execute(() -> network.probePort(node.id(), isRefused::complete));
                System.out.println("isRefused=" + isRefused.get());
            }
        }
    }

    @Test
    void followsNewAddressAtNextAttempt(@TempDir Path root) throws IOException {
        assertThat(runWithHostsFile(Resolver.class, root)).containsExactly("unknown", "127.0.0.2", "127.0.0.3");
    }

    @Test
    @KnownBug(id = "client-54", failure = "isRefused=true")
    void reachesNodeAtSecondAddressOfItsName(@TempDir Path root) throws IOException {
        assertThat(runWithHostsFile(Prober.class, root)).contains("isRefused=false");
    }

    /** Returns the lines of the standard output. */
    private static List<String> runWithHostsFile(Class<?> mainClass, Path root) throws IOException {
        Path hostsFile = root.resolve("hosts");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djdk.net.hosts.file=" + hostsFile,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        hostsFile.toString())
                .start();
        return process.inputReader().readAllLines();
    }
}
