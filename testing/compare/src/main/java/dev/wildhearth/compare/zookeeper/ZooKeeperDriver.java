package dev.wildhearth.compare.zookeeper;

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
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Version;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** Grants leases as ephemeral nodes: one transaction creates a batch of them, and a second deletes it. */
public final class ZooKeeperDriver implements LoadDriver {
    private static final int MAX_CLIENT_COUNT = 48;

    private final List<LeaseClient> clients = new ArrayList<>();

    public ZooKeeperDriver(TrialContext context, ResourceStack resources)
            throws IOException, KeeperException, InterruptedException {
        var ensemble = new ZooKeeperEnsemble(context, resources);
        for (int index = 0; index < MAX_CLIENT_COUNT; index++) {
            clients.add(new LeaseClient(ensemble.openSession(index % TrialContext.REPLICA_COUNT), index));
        }
    }

    @Override
    public String describeDeployment() {
        return "ZooKeeper %s: 3 servers".formatted(Version.getVersion());
    }

    @Override
    public List<LoadLevel> listLevels() {
        return List.of(
                LoadLevel.ofBatches(MAX_CLIENT_COUNT, 100),
                LoadLevel.ofBatches(3, 1000),
                LoadLevel.ofBatches(6, 1000),
                LoadLevel.ofBatches(12, 1000),
                LoadLevel.ofBatches(3, 4000));
    }

    @Override
    public void applyLoad(LoadLevel level, MeasurementWindow window) throws Exception {
        BlockingClients.runClients(clients.subList(0, level.clientCount()), level.batchSize(), window);
    }

    @Override
    public void verifyState() throws KeeperException, InterruptedException {
        for (LeaseClient client : clients) {
            Stat parent = client.session.exists(client.parentPath, false);
            Answers.requireEqual("count of held leases", 0, parent.getNumChildren());
            Answers.requireEqual("count of grants and releases", 2 * client.grantCount, (long) parent.getCversion());
        }
    }

    private static final class LeaseClient implements BlockingClients.BatchClient {
        private final ZooKeeper session;
        private final String parentPath;
        private final ChunkRange chunks;
        private long grantCount;

        LeaseClient(ZooKeeper session, int clientIndex) throws KeeperException, InterruptedException {
            this.session = session;
            chunks = Workload.LEASE_GRANTS.getShare(clientIndex, MAX_CLIENT_COUNT);
            parentPath =
                    session.create("/" + clientIndex, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        }

        @Override
        public void executeBatch(int batchSize) throws KeeperException, InterruptedException {
            var acquisitions = new ArrayList<Op>(batchSize);
            var releases = new ArrayList<Op>(batchSize);
            for (int index = 0; index < batchSize; index++) {
                String path = parentPath + "/" + chunks.getCyclic(grantCount++);
                acquisitions.add(Op.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL));
                releases.add(Op.delete(path, 0));
            }
            session.multi(acquisitions);
            session.multi(releases);
        }
    }
}
