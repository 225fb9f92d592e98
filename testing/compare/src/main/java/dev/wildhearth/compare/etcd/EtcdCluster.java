package dev.wildhearth.compare.etcd;

import dev.wildhearth.compare.etcd.EtcdMessages.StatusRequest;
import dev.wildhearth.compare.etcd.EtcdMessages.StatusResponse;
import dev.wildhearth.compare.process.ChildProcess;
import dev.wildhearth.compare.process.ResourceStack;
import dev.wildhearth.compare.trial.TrialContext;
import dev.wildhearth.launcher.Polling;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three etcd members. */
final class EtcdCluster {
    record Leader(int clientPort, String version) {}

    private final TrialContext context;
    private final int basePort;
    private final List<ChildProcess> members = new ArrayList<>();

    EtcdCluster(TrialContext context, ResourceStack resources) throws IOException {
        this.context = context;
        basePort = context.selectBasePort(2 * TrialContext.REPLICA_COUNT);
        for (int index = 0; index < TrialContext.REPLICA_COUNT; index++) {
            members.add(resources.addResource(
                    ChildProcess.startProgram(createCommand(index), context.getReplicaLogFile(index))));
        }
    }

    Leader awaitLeader() {
        Polling.waitUntil(
                () -> findLeader().isPresent(),
                TrialContext.START_TIMEOUT,
                () -> "etcd has no leader: log=" + context.getReplicaLogFile(0));
        return findLeader().orElseThrow();
    }

    private Optional<Leader> findLeader() {
        members.forEach(ChildProcess::requireAlive);
        return IntStream.range(basePort, basePort + members.size())
                .mapToObj(EtcdCluster::queryLeadership)
                .flatMap(Optional::stream)
                .findFirst();
    }

    private static Optional<Leader> queryLeadership(int clientPort) {
        try (var connection = new EtcdConnection(clientPort)) {
            StatusResponse status = connection.callMethod(
                    "Maintenance/Status", StatusRequest.getDefaultInstance(), StatusResponse.getDefaultInstance());
            return status.getLeader() == status.getHeader().getMemberId()
                    ? Optional.of(new Leader(clientPort, status.getVersion()))
                    : Optional.empty();
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    private List<String> createCommand(int memberIndex) {
        String clientUrl = "http://%s:%d".formatted(TrialContext.HOST, basePort + memberIndex);
        String initialMembers = IntStream.range(0, TrialContext.REPLICA_COUNT)
                .mapToObj(index -> "member-" + index + "=" + getPeerUrl(index))
                .collect(Collectors.joining(","));
        return List.of(
                "env",
                "GOGC=400",
                "GOMAXPROCS=" + Math.max(2, Runtime.getRuntime().availableProcessors() / TrialContext.REPLICA_COUNT),
                context.getProgram().toString(),
                "--name=member-" + memberIndex,
                "--data-dir=" + context.getReplicaDirectory(memberIndex),
                "--listen-client-urls=" + clientUrl,
                "--advertise-client-urls=" + clientUrl,
                "--listen-peer-urls=" + getPeerUrl(memberIndex),
                "--initial-advertise-peer-urls=" + getPeerUrl(memberIndex),
                "--initial-cluster=" + initialMembers,
                "--max-txn-ops=10000",
                "--quota-backend-bytes=" + (8L << 30),
                "--logger=zap",
                "--log-level=error");
    }

    private String getPeerUrl(int memberIndex) {
        return "http://%s:%d".formatted(TrialContext.HOST, basePort + TrialContext.REPLICA_COUNT + memberIndex);
    }
}
