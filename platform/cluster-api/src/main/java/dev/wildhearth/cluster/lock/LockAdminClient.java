package dev.wildhearth.cluster.lock;

import dev.wildhearth.cluster.lock.LockAdminProtocol.BusiestAreas;
import dev.wildhearth.cluster.lock.LockAdminProtocol.JournalPage;
import dev.wildhearth.cluster.lock.LockAdminProtocol.LeaseDetails;
import dev.wildhearth.cluster.lock.LockAdminProtocol.Request;
import dev.wildhearth.cluster.lock.LockAdminProtocol.Response;
import dev.wildhearth.cluster.lock.LockAdminProtocol.SessionList;
import dev.wildhearth.cluster.lock.LockAdminProtocol.SessionSummary;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Queries the lock service. Methods may be called on any thread. Results complete on the event loop, or fail with an
 * {@link IOException} that names the replicas and the reasons.
 */
public final class LockAdminClient {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration JOURNAL_PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int ATTEMPTS_PER_REPLICA = 3;

    private final NodeContext context;

    /** Index in the topology of the replica to ask next. */
    private int leaderIndex;

    public LockAdminClient(NodeContext context) {
        this.context = context;
    }

    public CompletableFuture<LeaseDetails> inspectLease(ResourceId resourceId) {
        return queryLeader(new LockAdminProtocol.InspectLease(resourceId)).thenApply(LeaseDetails.class::cast);
    }

    public CompletableFuture<List<LeaseDetails>> inspectLeases(List<ResourceId> resourceIds) {
        return queryLeader(new LockAdminProtocol.InspectLeases(resourceIds))
                .thenApply(response -> ((LockAdminProtocol.LeaseList) response).leases());
    }

    public CompletableFuture<List<SessionSummary>> listSessions() {
        return queryLeader(new LockAdminProtocol.ListSessions())
                .thenApply(response -> ((SessionList) response).sessions());
    }

    public CompletableFuture<BusiestAreas> listBusiestAreas(int limit) {
        return queryLeader(new LockAdminProtocol.ListBusiestAreas(limit)).thenApply(BusiestAreas.class::cast);
    }

    public CompletableFuture<Long> fetchWorldMillis() {
        return queryLeader(new LockAdminProtocol.ReadWorldTime())
                .thenApply(response -> ((LockAdminProtocol.WorldTime) response).worldMillis());
    }

    /** Passes every retained entry of the lease journal of {@code replica} to {@code consumer}, on the event loop. */
    public CompletableFuture<@Nullable Void> readJournal(NodeId replica, Consumer<LeaseJournalEntry> consumer) {
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        Function<Response, Optional<? extends Request>> onResponse = response -> {
            var page = (JournalPage) response;
            page.entries().forEach(consumer);
            if (page.nextRequest().isEmpty()) {
                result.complete(null);
            }
            return page.nextRequest();
        };
        context.loop()
                .execute(() -> new Exchange(
                                replica,
                                JOURNAL_PAGE_TIMEOUT,
                                onResponse,
                                reason -> result.completeExceptionally(
                                        new IOException("cannot read the lease journal: replica=%s reason=%s"
                                                .formatted(replica, reason))))
                        .sendRequest(LockAdminProtocol.ReadJournal.FROM_START));
        return result;
    }

    private CompletableFuture<Response> queryLeader(Request request) {
        var result = new CompletableFuture<Response>();
        context.loop().execute(() -> attemptQuery(request, result, leaderIndex, new ArrayList<>()));
        return result;
    }

    private void attemptQuery(
            Request request, CompletableFuture<Response> result, int firstIndex, List<String> failures) {
        List<NodeId> replicas = context.topology().getNodes(Role.LOCK);
        if (failures.size() >= replicas.size() * ATTEMPTS_PER_REPLICA) {
            result.completeExceptionally(
                    new IOException("no lock replica answered as leader: failures=" + new TreeSet<>(failures)));
            return;
        }
        int index = (firstIndex + failures.size()) % replicas.size();
        Function<Response, Optional<? extends Request>> onResponse = response -> {
            leaderIndex = index;
            result.complete(response);
            return Optional.empty();
        };
        Consumer<String> onFailure = reason -> {
            failures.add(replicas.get(index) + ": " + reason);
            Duration delay = failures.size() < replicas.size() ? Duration.ZERO : RETRY_DELAY;
            context.loop().schedule(delay, () -> attemptQuery(request, result, firstIndex, failures));
        };
        new Exchange(replicas.get(index), QUERY_TIMEOUT, onResponse, onFailure).sendRequest(request);
    }

    /** A connection with one outstanding request. It closes when {@code onResponse} returns no further request. */
    private final class Exchange implements ConnectionHandler<Response> {
        private final Duration timeout;
        private final Function<Response, Optional<? extends Request>> onResponse;
        private final Consumer<String> onFailure;
        private final Connection<Request> connection;
        private EventLoop.Timer timer = () -> {};

        Exchange(
                NodeId replica,
                Duration timeout,
                Function<Response, Optional<? extends Request>> onResponse,
                Consumer<String> onFailure) {
            this.timeout = timeout;
            this.onResponse = onResponse;
            this.onFailure = onFailure;
            connection = context.network().connect(replica, LockAdminProtocol.PROTOCOL, this);
        }

        void sendRequest(Request request) {
            connection.send(request);
            timer = context.loop()
                    .schedule(timeout, () -> reportFailure("no response in " + timeout.toMillis() + " ms"));
        }

        @Override
        public void onMessage(Response response) {
            timer.cancel();
            if (response instanceof LockAdminProtocol.Refused refused) {
                reportFailure(refused.reason());
            } else {
                onResponse.apply(response).ifPresentOrElse(this::sendRequest, connection::close);
            }
        }

        @Override
        public void onClose() {
            reportFailure("connection closed");
        }

        private void reportFailure(String reason) {
            timer.cancel();
            connection.close();
            onFailure.accept(reason);
        }
    }
}
