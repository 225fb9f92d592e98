package dev.wildhearth.system.cluster;

import static dev.wildhearth.system.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.wildhearth.cli.Main;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Controls a stand-in for a node: a process that only locks the data directory. */
@EnabledOnOs(OS.LINUX)
class ProcessControlTest {
    private static final NodeId NODE_ID = NodeId.parse("worker-0");
    private static final String SYSTEMCTL_PROPERTY = "wildhearth.systemctl";

    private final List<Process> processes = new ArrayList<>();
    private final ClusterDirectory directory;

    public static final class LockHolder {
        private LockHolder() {}

        public static void main(String[] arguments) throws IOException {
            try (var _ = new ClusterDirectory(Path.of(arguments[0])).lockDataDirectory(NODE_ID)) {
                System.out.println("locked");
                System.in.transferTo(OutputStream.nullOutputStream());
            }
        }
    }

    ProcessControlTest(@TempDir Path root) {
        directory = new ClusterDirectory(root);
        runCommand(root, "cluster init --base-port " + TestClusters.findUnusedBasePort())
                .assertSuccess();
    }

    @AfterEach
    void stopProcesses() {
        processes.forEach(Process::destroyForcibly);
        System.clearProperty(SYSTEMCTL_PROPERTY);
    }

    /** A node in a nested PID namespace records a pid that names another process here. */
    @Test
    void signalsHolderOfLockAndNotRecordedPid() throws IOException {
        Process node = startLockHolder();
        Process bystander = startProcess(new ProcessBuilder("cat"));
        Files.writeString(directory.getLockFile(NODE_ID), bystander.pid() + "\n");

        runCommand(directory.root(), "cluster down").assertSuccess();

        assertThat(node.onExit()).succeedsWithin(RunningCluster.TIMEOUT);
        assertThat(bystander.isAlive()).isTrue();
    }

    @Test
    void refusesToStopNodeOutsideItsPidNamespace() throws IOException {
        List<String> unshare = List.of("unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc");
        assumeTrue(
                startProcess(new ProcessBuilder("sh", "-c", String.join(" ", unshare) + " true"))
                                .onExit()
                                .join()
                                .exitValue()
                        == 0,
                "this machine has no unprivileged PID namespaces");
        Process node = startLockHolder();
        ProcessBuilder builder = createJavaProcess(
                Main.class, "cluster", "down", "--dir", directory.root().toString());
        builder.command().addAll(0, unshare);

        Process command = startProcess(builder);

        assertThat(command.inputReader().readAllAsString()).contains("another PID namespace", "worker-0");
        assertThat(command.onExit().join().exitValue()).isOne();
        assertThat(node.isAlive()).isTrue();
    }

    @Test
    void controlsSupervisedNodeThroughSystemctl() throws IOException {
        Path callsFile = installSystemctl(0);
        runNodeCommandAsUnit();

        runCommand(directory.root(), "cluster down").assertSuccess();
        runCommand(directory.root(), "cluster up --id worker-0 --no-wait --no-console")
                .assertSuccess();

        assertThat(Files.readAllLines(callsFile))
                .containsExactly(
                        "--no-ask-password stop -- test@worker-0.service",
                        "--no-ask-password start -- test@worker-0.service");
        assertThat(directory.getOutputFile(NODE_ID)).doesNotExist();
    }

    @Test
    void leavesSupervisedNodeRunningIfSystemctlFails() throws IOException {
        installSystemctl(1);
        runNodeCommandAsUnit();
        Process node = startLockHolder();

        runCommand(directory.root(), "cluster down").assertFailure("systemctl failed", "test@worker-0.service");

        assertThat(node.isAlive()).isTrue();
    }

    /** Returns the file to which the mock appends its arguments. */
    private Path installSystemctl(int exitCode) throws IOException {
        Path script = Files.writeString(
                directory.root().resolve("systemctl"),
                "#!/bin/sh\necho \"$@\" >>\"$0.calls\"\nexit " + exitCode + "\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        System.setProperty(SYSTEMCTL_PROPERTY, script.toString());
        return Path.of(script + ".calls");
    }

    private void runNodeCommandAsUnit() throws IOException {
        ProcessBuilder builder = createJavaProcess(
                Main.class,
                "node",
                "--id",
                "worker-0",
                "--dir",
                directory.root().toString());
        builder.environment().put("WILDHEARTH_SYSTEMD_UNIT", "test@worker-0.service");
        assertThat(startProcess(builder).inputReader().readAllAsString()).contains("exec ");
    }

    private Process startLockHolder() throws IOException {
        Process process = startProcess(
                createJavaProcess(LockHolder.class, directory.root().toString()));
        assertThat(process.inputReader().lines().anyMatch("locked"::equals)).isTrue();
        return process;
    }

    private Process startProcess(ProcessBuilder builder) throws IOException {
        processes.add(builder.redirectErrorStream(true).start());
        return processes.getLast();
    }

    private static ProcessBuilder createJavaProcess(Class<?> mainClass, String... arguments) {
        List<String> command = JavaCommand.createPrefix("");
        command.addAll(
                List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path"), mainClass.getName()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }
}
