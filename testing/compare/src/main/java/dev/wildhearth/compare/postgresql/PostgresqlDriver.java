package dev.wildhearth.compare.postgresql;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.compare.load.BlockingClients;
import dev.wildhearth.compare.load.ChunkEdit;
import dev.wildhearth.compare.load.EditGenerator;
import dev.wildhearth.compare.load.ExpectedWorld;
import dev.wildhearth.compare.load.LoadDriver;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Saves edits in PostgreSQL, with one row for each chunk. */
public final class PostgresqlDriver implements LoadDriver {
    private final TrialContext context;
    private final PostgresqlCluster cluster;
    private final Connection adminConnection;
    private final ExpectedWorld expectedWorld;
    private final SplittableRandom random;
    private final String version;
    private final List<Connection> connections = new ArrayList<>();
    private final Map<LoadLevel, SqlVariant> variantsByLevel = new LinkedHashMap<>();

    public PostgresqlDriver(TrialContext context, ResourceStack resources) throws IOException, SQLException {
        this.context = context;
        int chunkCount = context.trial().workload().getChunkCount();
        expectedWorld = new ExpectedWorld(chunkCount);
        random = new SplittableRandom(context.trial().round());
        cluster = new PostgresqlCluster(context, resources);
        adminConnection = resources.addResource(cluster.openConnection(0));
        version = queryText(adminConnection, "SHOW server_version");
        executeSql(PostgresqlCluster.readResource("schema.sql"));
        executeSql("INSERT INTO chunks SELECT id, %d, %d, repeat('0', %d)::bytea FROM generate_series(0, %d) AS id"
                .formatted(
                        ChunkEdit.INITIAL_ITEM_COUNT, ChunkEdit.INITIAL_VERSION, ChunkEdit.DATA_BYTES, chunkCount - 1));
        if (context.trial().workload() == Workload.TOWN) {
            addTownLevels();
        } else {
            addSpreadLevels();
        }
        for (LoadLevel level : variantsByLevel.keySet()) {
            while (connections.size() < level.clientCount()) {
                connections.add(resources.addResource(cluster.openConnection(0)));
            }
        }
    }

    @Override
    public String describeDeployment() {
        return "PostgreSQL %s: a primary and 2 standbys".formatted(version);
    }

    @Override
    public List<LoadLevel> listLevels() {
        return List.copyOf(variantsByLevel.keySet());
    }

    /** Keeps one variant from paying for the dead rows and dirty pages of the previous one. */
    @Override
    public void prepareLevel() throws SQLException {
        executeSql("TRUNCATE overwritten_changes");
        executeSql("VACUUM ANALYZE chunks");
        executeSql("CHECKPOINT");
    }

    @Override
    public void applyLoad(LoadLevel level, MeasurementWindow window) throws Exception {
        SqlVariant variant = requireNonNull(variantsByLevel.get(level));
        try (var statements = new ResourceStack()) {
            var clients = new ArrayList<BlockingClients.BatchClient>();
            for (Connection connection : connections.subList(0, level.clientCount())) {
                PreparedStatement statement = statements.addResource(connection.prepareStatement(variant.getSql()));
                var generator = new EditGenerator(
                        context.trial().workload(), context.settings().playerCount(), random.split());
                clients.add(batchSize -> {
                    List<ChunkEdit> edits = Stream.generate(generator::generateEdit)
                            .limit(batchSize)
                            .toList();
                    variant.bindEdits(statement, edits);
                    statement.execute();
                    edits.forEach(expectedWorld::recordEdit);
                });
            }
            BlockingClients.runClients(clients, level.batchSize(), window);
        }
    }

    @Override
    public void verifyState() throws SQLException {
        String position = queryText(adminConnection, "SELECT pg_current_wal_flush_lsn()");
        expectedWorld.verifyReplica("the primary", readChunks(adminConnection));
        for (int index = 1; index < TrialContext.REPLICA_COUNT; index++) {
            try (Connection standby = cluster.openConnection(index)) {
                Polling.waitUntil(
                        () -> queryText(standby, "SELECT (pg_last_wal_replay_lsn() >= '%s')::text".formatted(position))
                                .equals("true"),
                        TrialContext.START_TIMEOUT,
                        () -> "a standby has not replayed the log: position=" + position);
                expectedWorld.verifyReplica("standby " + index, readChunks(standby));
            }
        }
    }

    private void addTownLevels() {
        addLevels(SqlVariant.EARLY_RELEASE, 1, 16, 48);
        addLevels(SqlVariant.PLAIN, 1, 4, 8);
        addLevels(SqlVariant.BATCHED, 1000, 4);
        addLevels(SqlVariant.BATCHED_EARLY_RELEASE, 100, 12);
        addLevels(SqlVariant.BATCHED_EARLY_RELEASE, 1000, 6, 12);
        addLevels(SqlVariant.BATCHED_COALESCED, 4000, 16);
    }

    private void addSpreadLevels() {
        addLevels(SqlVariant.PLAIN, 1, 128, 256);
        addLevels(SqlVariant.EARLY_RELEASE, 1, 128);
        addLevels(SqlVariant.BATCHED, 25, 48);
        addLevels(SqlVariant.BATCHED, 100, 16);
        addLevels(SqlVariant.BATCHED_EARLY_RELEASE, 25, 48);
        addLevels(SqlVariant.BATCHED_EARLY_RELEASE, 100, 16, 32);
        addLevels(SqlVariant.BATCHED_EARLY_RELEASE, 400, 8);
    }

    private void addLevels(SqlVariant variant, int batchSize, int... clientCounts) {
        for (int clientCount : clientCounts) {
            variantsByLevel.put(variant.createLevel(clientCount, batchSize), variant);
        }
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = adminConnection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String queryText(Connection connection, String sql) {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        } catch (SQLException e) {
            throw new ClusterException("query failed: sql=" + sql, e);
        }
    }

    private static List<ExpectedWorld.StoredChunk> readChunks(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT id, version, item_count, length(data) FROM chunks")) {
            var chunks = new ArrayList<ExpectedWorld.StoredChunk>();
            while (rows.next()) {
                chunks.add(
                        new ExpectedWorld.StoredChunk(rows.getInt(1), rows.getLong(2), rows.getInt(3), rows.getInt(4)));
            }
            return chunks;
        }
    }
}
