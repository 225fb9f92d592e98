package dev.wildhearth.compare.postgresql;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.compare.process.ChildProcess;
import dev.wildhearth.compare.process.PeerPrograms;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A primary, which is replica 0, and two streaming standbys. */
final class PostgresqlCluster {
    private static final String USER = "wildhearth";

    /** The id of the user and group {@code nobody}. PostgreSQL refuses to run as root. */
    private static final int UNPRIVILEGED_ID = 65_534;

    private final TrialContext context;
    private final int basePort;
    private final String password = UUID.randomUUID().toString();

    PostgresqlCluster(TrialContext context, ResourceStack resources) throws IOException {
        this.context = context;
        basePort = context.selectBasePort(TrialContext.REPLICA_COUNT);
        initializePrimary();
        for (int index = 1; index < TrialContext.REPLICA_COUNT; index++) {
            runTool(
                    "cp",
                    "-a",
                    context.getReplicaDirectory(0).toString(),
                    context.getReplicaDirectory(index).toString());
            runTool(
                    "touch",
                    context.getReplicaDirectory(index).resolve("standby.signal").toString());
        }
        for (int index = 0; index < TrialContext.REPLICA_COUNT; index++) {
            startReplica(index, resources);
        }
    }

    Connection openConnection(int replicaIndex) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/postgres?sslmode=disable&prepareThreshold=1"
                        .formatted(TrialContext.HOST, basePort + replicaIndex),
                USER,
                password);
    }

    static String readResource(String name) throws IOException {
        try (InputStream input = requireNonNull(PostgresqlCluster.class.getResourceAsStream(name))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private void initializePrimary() throws IOException {
        Files.setPosixFilePermissions(context.dataDirectory(), PosixFilePermissions.fromString("rwx------"));
        Path passwordFile = Files.writeString(context.dataDirectory().resolve("password"), password);
        if (PeerPrograms.isRoot()) {
            Files.setAttribute(passwordFile, "unix:uid", UNPRIVILEGED_ID);
            Files.setAttribute(context.dataDirectory(), "unix:uid", UNPRIVILEGED_ID);
        }
        Path directory = context.getReplicaDirectory(0);
        runTool(
                getTool("initdb"),
                "--pgdata=" + directory,
                "--username=" + USER,
                "--pwfile=" + passwordFile,
                "--auth=scram-sha-256",
                "--no-locale",
                "--encoding=UTF8",
                "--no-sync");
        Files.writeString(
                directory.resolve("postgresql.conf"),
                readResource("postgresql.conf")
                        + "primary_conninfo = 'host=%s port=%d user=%s password=%s'%n"
                                .formatted(TrialContext.HOST, basePort, USER, password));
    }

    private void startReplica(int index, ResourceStack resources) throws IOException {
        String directory = context.getReplicaDirectory(index).toString();
        ChildProcess server = resources.addResource(startProgram(
                List.of(context.getProgram().toString(), "-D", directory, "--port=" + (basePort + index)),
                context.getReplicaLogFile(index)));
        Polling.waitUntil(
                () -> {
                    server.requireAlive();
                    return acceptsConnections(index);
                },
                TrialContext.START_TIMEOUT,
                () -> "PostgreSQL accepts no connection: log=" + context.getReplicaLogFile(index));
        // Unlike SIGKILL, this frees the server's shared memory.
        resources.<AutoCloseable>addResource(
                () -> runTool(getTool("pg_ctl"), "stop", "--mode=immediate", "-D", directory));
    }

    private boolean acceptsConnections(int replicaIndex) {
        try (var _ = openConnection(replicaIndex)) {
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    private String getTool(String name) {
        return context.getProgram().resolveSibling(name).toString();
    }

    private void runTool(String... command) throws IOException {
        startProgram(List.of(command), context.logDirectory().resolve("tools.log"))
                .awaitSuccess(TrialContext.START_TIMEOUT);
    }

    private static ChildProcess startProgram(List<String> command, Path logFile) throws IOException {
        var options = new ArrayList<>(List.of("--pdeathsig=QUIT"));
        if (PeerPrograms.isRoot()) {
            options.addAll(List.of("--reuid=" + UNPRIVILEGED_ID, "--regid=" + UNPRIVILEGED_ID, "--clear-groups"));
        }
        return ChildProcess.startProgram(options, command, logFile);
    }
}
