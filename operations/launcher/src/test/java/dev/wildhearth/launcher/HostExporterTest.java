package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostExporterTest {
    @TempDir
    private Path root;

    private ClusterDirectory admin;

    @BeforeEach
    void initializeCluster() {
        admin = ClusterInitializer.initializeCluster(
                root.resolve("admin"), new ClusterSpec(3, 3, 2, 2, 3, 7000, false, Map.of()));
    }

    @Test
    void keepsPublicCertificateAndPluginsOfHostThatHasNotRun() throws IOException {
        writeJar(admin, "game.jar");
        ClusterDirectory host = exportHost("host");
        Path credentialFile = host.getPlayerCredentialFile(NodeId.parse("gateway-0"));
        CertificateAuthority.generate()
                .issueCredential("studio", List.of("localhost"))
                .save(credentialFile);
        writeJar(host, "shop.jar");

        exportHost("host");

        assertThat(credentialFile).exists();
        assertThat(listInstalledJars(host)).containsExactly("game.jar", "shop.jar");
    }

    @Test
    void replacesUnchangedPluginsOfEarlierExport() throws IOException {
        Path firstJar = writeJar(admin, "game-1.jar");
        exportHost("host");
        Files.delete(firstJar);
        writeJar(admin, "game-2.jar");

        ClusterDirectory host = exportHost("host");

        assertThat(host.getPluginDirectory()).doesNotExist();
        assertThat(listInstalledJars(host)).containsExactly("game-2.jar");
    }

    @Test
    void installsOnlyJarsOfLastExportThatWasCopied() throws IOException {
        ClusterDirectory host = exportHost("host");
        for (String name : List.of("game-1.jar", "game-2.jar")) {
            Path jar = writeJar(admin, name);
            DurableFiles.listDirectory(exportHost("export").getInitialPluginDirectory())
                    .forEach(file -> DurableFiles.copyFile(
                            file, host.getInitialPluginDirectory().resolve(file.getFileName())));
            Files.delete(jar);
        }

        assertThat(listInstalledJars(host)).containsExactly("game-2.jar");
    }

    private ClusterDirectory exportHost(String outputName) {
        var target = new ClusterDirectory(root.resolve(outputName));
        HostExporter.exportHost(admin, admin.loadConfig().getHost("local-0"), List.of(), target);
        return target;
    }

    private List<String> listInstalledJars(ClusterDirectory host) {
        return PluginSnapshot.copyInstalledJars(host, root.resolve("copy")).getJars().stream()
                .map(PluginProtocol.Jar::name)
                .toList();
    }

    private static Path writeJar(ClusterDirectory directory, String name) throws IOException {
        Path jar = Files.createDirectories(directory.getPluginDirectory()).resolve(name);
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
        return jar;
    }
}
