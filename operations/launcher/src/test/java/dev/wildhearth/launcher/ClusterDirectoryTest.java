package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    private static final ClusterSpec SPEC = new ClusterSpec(3, 3, 2, 2, 3, 7000, false, Map.of());
    private static final NodeId REPLICA_ID = NodeId.parse("lock-0");

    @TempDir
    private Path root;

    private ClusterDirectory directory;

    @BeforeEach
    void initializeCluster() {
        directory = ClusterInitializer.initializeCluster(root.resolve("cluster"), SPEC);
    }

    @Test
    void refusesSecondInitializationAndEvenReplicaCount() {
        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(directory.root(), SPEC))
                .hasMessageContaining("already holds a cluster");
        var evenSpec = new ClusterSpec(4, 3, 2, 2, 3, 7000, false, Map.of());
        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(root.resolve("other"), evenSpec))
                .hasMessageContaining("count=4");
        assertThat(root.resolve("other")).doesNotExist();
    }

    @Test
    void bootstrapsReplicaOnlyOnce() {
        Path dataDirectory = directory.getDataDirectory(REPLICA_ID);
        directory.lockDataDirectory(REPLICA_ID).close();
        assertThat(dataDirectory).isNotEmptyDirectory();

        DurableFiles.deleteRecursively(dataDirectory);
        directory.lockDataDirectory(REPLICA_ID).close();
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @Test
    void exportsOnlyKeysOfHostAndInitialStateOnce() throws IOException {
        HostConfig host = directory.loadConfig().getHost("local-2");
        var firstExport = new ClusterDirectory(root.resolve("first"));
        var secondExport = new ClusterDirectory(root.resolve("second"));
        HostExporter.exportHost(directory, host, List.of(), firstExport);
        HostExporter.exportHost(directory, host, List.of(), secondExport);

        NodeId replicaId = NodeId.parse("lock-2");
        assertThat(DurableFiles.listDirectory(firstExport.root().resolve("keys")))
                .map(file -> file.getFileName().toString())
                .containsExactly(
                        "ca.crt", "chunkstore-2.pem", "commitlog-2.pem", "lock-2.pem", "token-public-keys.json");
        assertThat(Files.getPosixFilePermissions(firstExport.getCredentialFile(replicaId)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(firstExport.getBootstrapDirectory(replicaId)).isNotEmptyDirectory();
        assertThat(secondExport.getBootstrapDirectory(replicaId)).doesNotExist();
        try (var source = new Cluster(directory);
                var export = new Cluster(firstExport)) {
            assertThat(export.getLocalNodes())
                    .isEqualTo(host.getNodeIds())
                    .doesNotContainAnyElementsOf(source.getLocalNodes());
        }
    }

    @Test
    void neverReusesIdAndKeepsMinimumCounts() {
        var editor = new NodeListEditor(directory);
        editor.unlistNodes(List.of(NodeId.parse("worker-1")));

        assertThat(editor.addNode(Role.WORKER, directory.loadConfig().getHost("local-1")))
                .hasToString("worker-2");
        assertThatThrownBy(() -> editor.retireNodes(List.of(REPLICA_ID))).hasMessageContaining("role=lock count=2");
        assertThat(directory.loadConfig().getTargetNodes(Role.LOCK)).hasSize(3);
    }

    @Test
    void shrinksGroupOnlyByTwoAndKeepsRetiringReplicasListed() {
        var editor = new NodeListEditor(directory);
        List<NodeId> addedIds = List.of(
                editor.addNode(Role.LOCK, directory.loadConfig().getHost("local-0")),
                editor.addNode(Role.LOCK, directory.loadConfig().getHost("local-1")));
        assertThatThrownBy(() -> editor.retireNodes(List.of(REPLICA_ID))).hasMessageContaining("3 or 5");

        editor.retireNodes(addedIds);

        assertThat(directory.loadConfig().getNodes(Role.LOCK)).hasSize(5);
        assertThat(directory.loadConfig().getTargetNodes(Role.LOCK)).hasSize(3).doesNotContainAnyElementsOf(addedIds);
    }

    @Test
    void givesRetiringReplicaNoVoteInNewCluster(@TempDir Path newRoot) {
        var editor = new NodeListEditor(directory);
        NodeId addedId = editor.addNode(Role.LOCK, directory.loadConfig().getHost("local-0"));
        editor.retireNodes(List.of(REPLICA_ID));

        ClusterDirectory newDirectory = ClusterInitializer.initializeCluster(newRoot, directory.loadConfig());

        assertThat(newDirectory.getBootstrapDirectory(addedId)).isNotEmptyDirectory();
        assertThat(newDirectory.getBootstrapDirectory(REPLICA_ID)).doesNotExist();
    }

    @Test
    void retiresAuthorityOnlyAfterRenewal() {
        var keys = new ClusterKeys(directory);
        Path externalFile = directory.getPlayerCredentialFile(NodeId.parse("gateway-0"));
        Credential externalCredential = CertificateAuthority.generate().issueCredential("studio", List.of("localhost"));
        externalCredential.save(externalFile);
        keys.addAuthority();
        assertThatThrownBy(() -> keys.retireAuthorities(directory.loadConfig())).hasMessageContaining("keys renew");

        keys.renewCredentials(directory.loadConfig());
        keys.retireAuthorities(directory.loadConfig());

        assertThat(Credential.loadCertificates(directory.getTrustedCertificatesFile()))
                .isEqualTo(Credential.loadCertificates(directory.getAuthorityFile()));
        assertThat(Credential.loadCertificates(externalFile)).isEqualTo(externalCredential.chain());
    }

    @Test
    void appliesJvmSettings() {
        directory.saveConfig(
                directory.loadConfig().withField("jvm", "{cpu_list: 0-1, options: {lock-0: [-Xmx3g], all: [-Xmx2g]}}"));
        try (var cluster = new Cluster(directory)) {
            assertThat(cluster.prepareNode(REPLICA_ID))
                    .startsWith("taskset", "-c", "0-1")
                    .containsSubsequence("-Xmx2g", "-Xmx3g");
        }
    }

    @Test
    void refusesChangedWorldSectionInDirectoryAndExport() {
        var export = new ClusterDirectory(root.resolve("export"));
        HostExporter.exportHost(directory, directory.loadConfig().getHost("local-2"), List.of(), export);

        for (ClusterDirectory changed : List.of(directory, export)) {
            changed.saveConfig(changed.loadConfig().withField("world.partition_count", "128"));
            try (var cluster = new Cluster(changed)) {
                assertThatThrownBy(cluster::getWorldSettings)
                        .hasMessageContainingAll("field world", "partition_count: 128", "partition_count: 256");
            }
        }
    }

    @Test
    void refusesWorldSectionWithoutIdentityFile() throws IOException {
        Files.delete(directory.getWorldIdentityFile());

        assertThatThrownBy(() -> WorldSection.readSettings(
                        directory, directory.loadConfig().withField("world.seed", "2")))
                .hasMessageStartingWith(directory.getWorldIdentityFile() + ": the file is missing");
    }

    @Test
    void namesDamagedIdentityFile() throws IOException {
        for (byte[] contents : List.of(
                new byte[0],
                new byte[] {-1, -2},
                Arrays.copyOf(Files.readAllBytes(directory.getWorldIdentityFile()), 40))) {
            Files.write(directory.getWorldIdentityFile(), contents);

            assertThatThrownBy(() -> WorldSection.readSettings(directory, directory.loadConfig()))
                    .hasMessageStartingWith(directory.getWorldIdentityFile() + ": the file is damaged");
        }
    }

    @Test
    void completesInterruptedMoveOfInitialStateToAnotherVolume() throws IOException {
        Path bootstrapDirectory = directory.getBootstrapDirectory(REPLICA_ID);
        DurableFiles.replaceFile(bootstrapDirectory.resolve("database/table"), "rows");
        DurableFiles.replaceFile(directory.getDataDirectory(REPLICA_ID).resolve(".database.tmp/table"), "ro");
        Files.move(bootstrapDirectory, DurableFiles.getHiddenSibling(bootstrapDirectory, ".moving"));

        directory.lockDataDirectory(REPLICA_ID).close();

        assertThat(directory.getDataDirectory(REPLICA_ID).resolve("database/table"))
                .hasContent("rows");
    }

    @Test
    void keepsCommentsWhenNodesChange() throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(
                file,
                "# Production\n" + Files.readString(file).replaceFirst("- .?name: local-1", "# Rack 7\n$0")
                        + "jvm:\n  cpu_list: 0-7 # First socket\n");

        new NodeListEditor(directory)
                .addNode(Role.WORKER, directory.loadConfig().getHost("local-1"));

        assertThat(directory.loadConfig().getNodes(Role.WORKER)).hasSize(3);
        assertThat(Files.readString(file))
                .startsWith("# Production\n")
                .containsPattern("# Rack 7\\s+(- )?name: local-1")
                .contains("cpu_list: 0-7 # First socket");
    }

    @Test
    void keepsCommentOfRemovedNodeInsideFlowList() throws IOException {
        Path file = directory.getConfigFile();
        Files.writeString(file, Files.readString(file).replace("worker-1,", "worker-1, # Spare\n    "));

        new NodeListEditor(directory).unlistNodes(List.of(NodeId.parse("worker-1")));

        assertThat(directory.loadConfig().getNodes(Role.WORKER)).hasSize(1);
        assertThat(Files.readString(file)).containsOnlyOnce("# Spare");
    }
}
