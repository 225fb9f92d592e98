package dev.wildhearth.compare.zookeeper;

import dev.wildhearth.compare.process.ChildProcess;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.launcher.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** Three ZooKeeper servers, run from this process's class path. */
final class ZooKeeperEnsemble {
    /** The client port, the quorum port and the election port. */
    private static final int PORTS_PER_SERVER = 3;

    private static final int SESSION_TIMEOUT_MILLIS = 30_000;
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms3g",
            "-Xmx3g",
            "-XX:+UseG1GC",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+PerfDisableSharedMem",
            "-Dzookeeper.forceSync=yes",
            "-Dzookeeper.admin.enableServer=false",
            "-Dzookeeper.snapCount=1000000",
            "-Dzookeeper.digest.enabled=false",
            // Handing a request to a pool costs more than processing it.
            "-Dzookeeper.commitProcessor.numWorkerThreads=0",
            "-Dzookeeper.nio.numWorkerThreads=0");

    private final TrialContext context;
    private final ResourceStack resources;
    private final int basePort;
    private final List<ChildProcess> servers = new ArrayList<>();

    ZooKeeperEnsemble(TrialContext context, ResourceStack resources) throws IOException {
        this.context = context;
        this.resources = resources;
        basePort = context.selectBasePort(PORTS_PER_SERVER * TrialContext.REPLICA_COUNT);
        for (int index = 0; index < TrialContext.REPLICA_COUNT; index++) {
            var command = new ArrayList<>(List.of(JavaCommand.getExecutable()));
            command.addAll(JVM_OPTIONS);
            command.addAll(List.of(
                    "-cp",
                    System.getProperty("java.class.path"),
                    QuorumPeerMain.class.getName(),
                    writeConfiguration(index).toString()));
            servers.add(resources.addResource(ChildProcess.startProgram(command, context.getReplicaLogFile(index))));
        }
    }

    ZooKeeper openSession(int serverIndex) throws IOException {
        var session = resources.addResource(
                new ZooKeeper(TrialContext.HOST + ":" + getClientPort(serverIndex), SESSION_TIMEOUT_MILLIS, _ -> {}));
        Polling.waitUntil(
                () -> {
                    servers.forEach(ChildProcess::requireAlive);
                    return session.getState().isConnected();
                },
                TrialContext.START_TIMEOUT,
                () -> "ZooKeeper opens no session: log=" + context.getReplicaLogFile(serverIndex));
        return session;
    }

    private Path writeConfiguration(int serverIndex) throws IOException {
        Path directory = Files.createDirectories(context.getReplicaDirectory(serverIndex));
        Files.writeString(directory.resolve("myid"), String.valueOf(serverIndex + 1));
        var lines = new ArrayList<>(List.of(
                "tickTime=2000",
                "initLimit=10",
                "syncLimit=5",
                "maxClientCnxns=0",
                "dataDir=" + directory,
                "clientPortAddress=" + TrialContext.HOST,
                "clientPort=" + getClientPort(serverIndex)));
        for (int index = 0; index < TrialContext.REPLICA_COUNT; index++) {
            lines.add("server.%d=%s:%d:%d"
                    .formatted(index + 1, TrialContext.HOST, getClientPort(index) + 1, getClientPort(index) + 2));
        }
        return Files.write(directory.resolve("zoo.cfg"), lines);
    }

    private int getClientPort(int serverIndex) {
        return basePort + PORTS_PER_SERVER * serverIndex;
    }
}
