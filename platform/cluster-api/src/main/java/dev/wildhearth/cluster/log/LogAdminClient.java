package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** An administrator's or a store's connection to the commit log. It retries each request until it is answered or closed. */
public final class LogAdminClient implements ComparisonLog {
    private record PendingRequest(LogAdminRequest request, Consumer<LeaderMessage> callback) {}

    private final RandomGenerator random;
    private final LeaderConnection<LogAdminRequest, LeaderMessage> leader;
    private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
    private IntConsumer mismatchListener = _ -> {};

    public LogAdminClient(NodeContext context) {
        random = context.random();
        leader = new LeaderConnection<>(
                context, Role.COMMITLOG, LogProtocols.ADMIN, this::resendRequests, this::handleMessage);
    }

    /**
     * Appends a marker after every batch accepted so far, and passes its position to {@code callback}. A leader change
     * may append a second marker.
     */
    public void appendMarker(LongConsumer callback) {
        sendRequest(
                new LogAdminRequest.AppendMarker(random.nextLong()),
                answer -> callback.accept(((LeaderMessage.MarkerAppended) answer).position()));
    }

    /** Appends {@code step} to {@code partition}, possibly twice, and passes its position to {@code callback}. */
    public void appendLoadStep(int partition, LoadStep step, LongConsumer callback) {
        sendRequest(
                new LogAdminRequest.AppendLoadStep(random.nextLong(), partition, step),
                answer -> callback.accept(((LeaderMessage.MarkerAppended) answer).position()));
    }

    public void fetchStatus(Consumer<LogStatus> callback) {
        sendRequest(
                new LogAdminRequest.FetchStatus(random.nextLong()),
                answer -> callback.accept(((LeaderMessage.StatusFetched) answer).status()));
    }

    public void fetchLockWitness(Consumer<LockWitness> callback) {
        sendRequest(
                new LogAdminRequest.FetchLockWitness(random.nextLong()),
                answer -> callback.accept(((LeaderMessage.LockWitnessFetched) answer).witness()));
    }

    public void fetchHead(Consumer<LogHead> callback) {
        sendRequest(
                new LogAdminRequest.FetchHead(random.nextLong()),
                answer -> callback.accept(((LeaderMessage.HeadFetched) answer).head()));
    }

    public void fetchArrivalTimes(long afterPosition, long endPosition, Consumer<List<ArrivalTime>> callback) {
        sendRequest(
                new LogAdminRequest.FetchArrivalTimes(random.nextLong(), afterPosition, endPosition),
                answer -> callback.accept(((LeaderMessage.ArrivalTimesFetched) answer).times()));
    }

    @Override
    public void appendPartitionMarker(int partition, boolean evictsFences, LongConsumer callback) {
        changePartition(partition, new PartitionChange.AppendMarker(evictsFences), callback);
    }

    @Override
    public void reportAssessment(
            int partition, long branchPosition, long markerPosition, Optional<PartitionHistory.StopReason> stopReason) {
        changePartition(
                partition, new PartitionChange.RecordAssessment(branchPosition, markerPosition, stopReason), _ -> {});
    }

    @Override
    public void setMismatchListener(IntConsumer listener) {
        mismatchListener = listener;
    }

    /** Makes the copy on {@code store} the content of {@code partition}, and passes the branch position to {@code callback}. */
    public void chooseBranch(int partition, NodeId store, LongConsumer callback) {
        changePartition(partition, new PartitionChange.ChooseBranch(store), callback);
    }

    public void close() {
        leader.close();
    }

    private void changePartition(int partition, PartitionChange change, LongConsumer callback) {
        sendRequest(
                new LogAdminRequest.ChangePartition(random.nextLong(), partition, change),
                answer -> callback.accept(((LeaderMessage.MarkerAppended) answer).position()));
    }

    private void sendRequest(LogAdminRequest request, Consumer<LeaderMessage> callback) {
        pendingRequests.put(request.requestId(), new PendingRequest(request, callback));
        leader.send(request);
    }

    private void resendRequests() {
        pendingRequests.values().forEach(pending -> leader.send(pending.request()));
    }

    private void handleMessage(LeaderMessage message) {
        if (message instanceof LeaderMessage.VersionMismatch(int partition)) {
            mismatchListener.accept(partition);
        }
        PendingRequest pending = switch (message) {
            case LeaderMessage.MarkerAppended answer -> pendingRequests.remove(answer.requestId());
            case LeaderMessage.StatusFetched answer -> pendingRequests.remove(answer.requestId());
            case LeaderMessage.HeadFetched answer -> pendingRequests.remove(answer.requestId());
            case LeaderMessage.ArrivalTimesFetched answer -> pendingRequests.remove(answer.requestId());
            case LeaderMessage.LockWitnessFetched answer -> pendingRequests.remove(answer.requestId());
            default -> null;
        };
        if (pending != null) {
            pending.callback().accept(message);
        }
    }
}
