package dev.wildhearth.system.cluster;

import static dev.wildhearth.system.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.ClusterKeys;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.system.CrashImages;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Interrupts each command at each of its steps, and runs it again. */
class CommandCrashTest {
    private static final String INIT =
            "cluster init --workers 1 --gateways 1 --base-port " + TestClusters.findUnusedBasePort();

    private final Path root;
    private final Path admin;

    CommandCrashTest(@TempDir Path parent) throws IOException {
        root = Files.createDirectory(parent.resolve("root"));
        admin = root.resolve("admin");
    }

    @Test
    void repeatsInit() {
        for (Path image :
                CrashImages.recordImages(root, () -> runCommand(admin, INIT).assertSuccess())) {
            var directory = new ClusterDirectory(image.resolve("admin"));
            if (!directory.hasCompleteConfig()) {
                runCommand(directory.root(), "node --id lock-0").assertFailure("cluster init");
                runCommand(directory.root(), INIT).assertSuccess();
            }

            assertKeysWork(directory);
            assertThat(CrashImages.readDigests(directory.getBootstrapRoot()).keySet())
                    .isEqualTo(
                            CrashImages.readDigests(admin.resolve("bootstrap")).keySet());
        }
    }

    @Test
    void keepsKeysUsableDuringReplacementOfAuthority() {
        runCommand(admin, INIT).assertSuccess();
        List<String> commands = List.of("keys add-ca", "keys renew", "keys retire-ca");
        for (String command : commands) {
            for (Path image : CrashImages.recordImages(
                    root, () -> runCommand(admin, command).assertSuccess())) {
                var directory = new ClusterDirectory(image.resolve("admin"));
                assertKeysWork(directory);
                // An operator who takes the interrupted step for complete must not lock out any node.
                var _ = runCommand(directory.root(), "keys retire-ca");
                assertKeysWork(directory);

                commands.subList(commands.indexOf(command), commands.size())
                        .forEach(next -> runCommand(directory.root(), next).assertSuccess());

                assertKeysWork(directory);
                assertThat(Credential.loadCertificates(directory.getTrustedCertificatesFile()))
                        .hasSize(1);
            }
        }
    }

    @Test
    void keepsTokensValidDuringReplacementOfSigningKey() {
        runCommand(admin, INIT).assertSuccess();
        for (String command : List.of("keys add-token-key", "keys retire-token-keys")) {
            for (Path image : CrashImages.recordImages(
                    root, () -> runCommand(admin, command).assertSuccess())) {
                var directory = new ClusterDirectory(image.resolve("admin"));
                assertKeysWork(directory);

                runCommand(directory.root(), command).assertSuccess();

                assertThat(directory.getTokenPublicKeysFile())
                        .hasContent(new ClusterKeys(directory).loadTokenKeys().toPublicJson());
            }
        }
    }

    @Test
    void repeatsExportWithoutLosingInitialState() {
        runCommand(admin, INIT).assertSuccess();
        DurableFiles.replaceFile(admin.resolve("bootstrap/chunkstore-0/database/table"), "restored rows");
        Map<String, String> expectedState = CrashImages.readDigests(admin.resolve("bootstrap"));

        for (Path image : CrashImages.recordImages(root, () -> exportHosts(root))) {
            if (!Files.exists(image.resolve("admin/exported"))) {
                assertThat(CrashImages.readDigests(image.resolve("admin/bootstrap")))
                        .isEqualTo(expectedState);
            }

            exportHosts(image);

            var actualState = new TreeMap<String, String>();
            DurableFiles.listDirectory(image.resolve("exports"))
                    .forEach(host -> actualState.putAll(CrashImages.readDigests(host.resolve("bootstrap"))));
            assertThat(actualState).as("image=%s", image).isEqualTo(expectedState);
            assertThat(image.resolve("admin/bootstrap")).isEmptyDirectory();
        }
    }

    private static void exportHosts(Path parent) {
        runCommand(parent.resolve("admin"), "cluster export", "--output", parent.resolve("exports"))
                .assertSuccess();
    }

    /** Asserts that every certificate is trusted, and that gateways would accept a new token. */
    private static void assertKeysWork(ClusterDirectory directory) {
        List<X509Certificate> authorities = Credential.loadCertificates(directory.getTrustedCertificatesFile());
        assertThat(DurableFiles.listDirectory(directory.root().resolve("keys")))
                .filteredOn(file -> file.toString().endsWith(".pem"))
                .hasSize(15)
                .allMatch(file -> Credential.loadCertificates(file).stream()
                        .allMatch(certificate -> authorities.stream()
                                .anyMatch(authority -> authority
                                        .getSubjectX500Principal()
                                        .equals(certificate.getIssuerX500Principal()))));
        runCommand(directory.root(), "token issue --player 1").assertSuccess();
        assertThat(directory.getTokenPublicKeysFile())
                .content()
                .contains(new ClusterKeys(directory).loadTokenKeys().getKeyIds().getFirst());
    }
}
