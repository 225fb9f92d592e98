package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    @Test
    void followsNewAddressAtNextAttempt(@TempDir Path root) throws IOException {
        Path hostsFile = root.resolve("hosts");

        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djdk.net.hosts.file=" + hostsFile,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Resolver.class.getName(),
                        hostsFile.toString())
                .start();

        assertThat(process.inputReader().readAllLines()).containsExactly("unknown", "127.0.0.2", "127.0.0.3");
    }
}
