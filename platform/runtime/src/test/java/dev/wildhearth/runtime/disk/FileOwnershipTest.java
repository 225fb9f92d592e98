package dev.wildhearth.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.wildhearth.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOwnershipTest {
    @TempDir
    private Path root;

    @Test
    void keepsModeOfReplacedFile() throws IOException {
        Path file = root.resolve("cluster.yaml");
        DurableFiles.replaceFile(file, "old");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));

        DurableFiles.replaceFile(file, "new");

        assertThat(file).hasContent("new");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("r--r-----");
    }

    @Test
    void keepsOwnerOfReplacedFile() throws IOException {
        Path file = Files.createFile(root.resolve("cluster.yaml"));
        changeOwner(file);

        DurableFiles.replaceFile(file, "new");

        assertChangedOwner(file);
    }

    @Test
    void createsEntriesWithOwnerOfParentDirectory() throws IOException {
        changeOwner(root);

        DurableFiles.replaceFile(root.resolve("keys/worker-1.pem"), "key");

        assertChangedOwner(root.resolve("keys"));
        assertChangedOwner(root.resolve("keys/worker-1.pem"));
    }

    @Test
    void reportsUnreadableClusterFileAsIoFailure() throws IOException {
        Path file = Files.createFile(root.resolve("regular-file")).resolve("cluster.yaml");

        assertThatThrownBy(() -> ClusterConfig.load(file))
                .hasMessageContaining("cluster.yaml")
                .hasMessageNotContaining("YAML");
    }

    private void changeOwner(Path path) throws IOException {
        assumeTrue(Files.getAttribute(root, "unix:uid").equals(0), "chown requires root");
        Files.setAttribute(path, "unix:uid", 10_001);
        Files.setAttribute(path, "unix:gid", 10_002);
    }

    private static void assertChangedOwner(Path path) throws IOException {
        assertThat(Files.readAttributes(path, "unix:uid,gid"))
                .containsEntry("uid", 10_001)
                .containsEntry("gid", 10_002);
    }
}
