package dev.wildhearth.compare.etcd;

import com.google.protobuf.ByteString;
import dev.wildhearth.compare.etcd.EtcdMessages.Compare;
import dev.wildhearth.compare.etcd.EtcdMessages.KeyRange;
import dev.wildhearth.compare.etcd.EtcdMessages.LeaseGrantRequest;
import dev.wildhearth.compare.etcd.EtcdMessages.LeaseGrantResponse;
import dev.wildhearth.compare.etcd.EtcdMessages.PutRequest;
import dev.wildhearth.compare.etcd.EtcdMessages.RangeResponse;
import dev.wildhearth.compare.etcd.EtcdMessages.RequestOp;
import dev.wildhearth.compare.etcd.EtcdMessages.TxnRequest;
import dev.wildhearth.compare.etcd.EtcdMessages.TxnResponse;
import dev.wildhearth.compare.load.Answers;
import dev.wildhearth.compare.load.BlockingClients;
import dev.wildhearth.compare.load.ChunkRange;
import dev.wildhearth.compare.load.LoadDriver;
import dev.wildhearth.compare.load.LoadLevel;
import dev.wildhearth.compare.load.MeasurementWindow;
import dev.wildhearth.compare.load.Workload;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Grants leases as keys: one transaction creates a batch of them if none exists, and a second deletes it. */
public final class EtcdDriver implements LoadDriver {
    private static final int MAX_CLIENT_COUNT = 16;
    private static final int CONNECTION_COUNT = 8;

    /** Longer than a trial, so that no client needs to renew. */
    private static final Duration LEASE_TERM = Duration.ofDays(1);

    private final String version;
    private final List<EtcdConnection> connections = new ArrayList<>();
    private final List<LeaseClient> clients = new ArrayList<>();

    public EtcdDriver(TrialContext context, ResourceStack resources) throws IOException {
        EtcdCluster.Leader leader = new EtcdCluster(context, resources).awaitLeader();
        version = leader.version();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            connections.add(resources.addResource(new EtcdConnection(leader.clientPort())));
        }
        for (int index = 0; index < MAX_CLIENT_COUNT; index++) {
            clients.add(new LeaseClient(connections.get(index % CONNECTION_COUNT), index));
        }
    }

    @Override
    public String describeDeployment() {
        return "etcd %s: 3 members".formatted(version);
    }

    @Override
    public List<LoadLevel> listLevels() {
        return List.of(
                LoadLevel.ofBatches(MAX_CLIENT_COUNT, 100),
                LoadLevel.ofBatches(3, 500),
                LoadLevel.ofBatches(6, 500),
                LoadLevel.ofBatches(2, 1000));
    }

    @Override
    public void applyLoad(LoadLevel level, MeasurementWindow window) throws Exception {
        BlockingClients.runClients(clients.subList(0, level.clientCount()), level.batchSize(), window);
    }

    @Override
    public void verifyState() {
        ByteString zeroByte = ByteString.copyFrom(new byte[1]);
        KeyRange allKeys =
                KeyRange.newBuilder().setKey(zeroByte).setRangeEnd(zeroByte).build();
        RangeResponse range =
                connections.getFirst().callMethod("KV/Range", allKeys, RangeResponse.getDefaultInstance());
        Answers.requireEqual("count of held leases", 0L, range.getCount());
        Answers.requireEqual(
                "revision",
                1
                        + clients.stream()
                                .mapToLong(client -> client.transactionCount)
                                .sum(),
                range.getHeader().getRevision());
    }

    private static final class LeaseClient implements BlockingClients.BatchClient {
        private final EtcdConnection connection;
        private final ChunkRange chunks;
        private final long leaseId;
        private long grantCount;
        private long transactionCount;

        LeaseClient(EtcdConnection connection, int clientIndex) {
            this.connection = connection;
            chunks = Workload.LEASE_GRANTS.getShare(clientIndex, MAX_CLIENT_COUNT);
            var request = LeaseGrantRequest.newBuilder().setTtlS(LEASE_TERM.toSeconds());
            leaseId = connection
                    .callMethod("Lease/LeaseGrant", request.build(), LeaseGrantResponse.getDefaultInstance())
                    .getId();
        }

        @Override
        public void executeBatch(int batchSize) {
            var acquisition = TxnRequest.newBuilder();
            var release = TxnRequest.newBuilder();
            for (int index = 0; index < batchSize; index++) {
                ByteString key = ByteString.copyFromUtf8(String.valueOf(chunks.getCyclic(grantCount++)));
                acquisition.addCompare(Compare.newBuilder()
                        .setKey(key)
                        .setTarget(Compare.Field.CREATE)
                        .setCreateRevision(0));
                acquisition.addSuccess(RequestOp.newBuilder()
                        .setPut(PutRequest.newBuilder().setKey(key).setLease(leaseId)));
                release.addSuccess(
                        RequestOp.newBuilder().setDelete(KeyRange.newBuilder().setKey(key)));
            }
            commitTransaction(acquisition.build());
            commitTransaction(release.build());
        }

        private void commitTransaction(TxnRequest request) {
            TxnResponse response = connection.callMethod("KV/Txn", request, TxnResponse.getDefaultInstance());
            Answers.requireEqual("transaction success", true, response.getSucceeded());
            transactionCount++;
        }
    }
}
