package dev.wildhearth.system.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallExportsTest {
    /** Takes {@code exec [-i] POD -c CONTAINER -- COMMAND...}, and runs it with {@code volumes/POD} as the volume. */
    private static final String MOCK_KUBECTL = """
            #!/usr/bin/env bash
            shift
            [[ $1 == -i ]] && shift
            case $1/$3 in
              b-crashing-0/install-export | c-waiting-0/wait-for-export | d-full-0/node | e-released-0/node) ;;
              *) exit 1 ;;
            esac
            volume=$PWD/volumes/$1
            [[ $1 == d-full-0 ]] || mkdir -p "$volume"
            shift 4
            mount_path=/var/lib/wildhearth
            exec "${@//$mount_path/$volume}"
            """;

    @TempDir
    private Path root;

    @Test
    void installsIntoCrashLoopingPodAndContinuesAfterFailures() throws Exception {
        writeExecutable("kubectl", MOCK_KUBECTL);
        writeExecutable("sync", "#!/bin/sh\n");
        for (String host : List.of("a-pending", "b-crashing", "c-waiting", "d-full", "e-released")) {
            DurableFiles.replaceFile(root.resolve("exports/" + host + "/cluster.yaml"), host);
        }
        Path script = Path.of("../../operations/distribution/deploy/kubernetes/install-exports.sh")
                .toAbsolutePath();
        var builder = new ProcessBuilder("bash", script.toString(), "exports")
                .directory(root.toFile())
                .redirectErrorStream(true);
        builder.environment().put("PATH", root + ":" + System.getenv("PATH"));

        Process process = builder.start();
        String output = process.inputReader().readAllAsString();

        assertThat(process.waitFor()).isOne();
        for (String host : List.of("b-crashing", "c-waiting", "e-released")) {
            assertThat(root.resolve("volumes/" + host + "-0/cluster.yaml")).hasContent(host);
        }
        assertThat(output).contains("not installed: pod=a-pending-0", "not installed: pod=d-full-0");
        assertThat(DurableFiles.listDirectory(root.resolve("exports")))
                .containsExactly(root.resolve("exports/a-pending"), root.resolve("exports/d-full"));
    }

    private void writeExecutable(String name, String script) throws Exception {
        Files.setPosixFilePermissions(
                Files.writeString(root.resolve(name), script), PosixFilePermissions.fromString("rwx------"));
    }
}
