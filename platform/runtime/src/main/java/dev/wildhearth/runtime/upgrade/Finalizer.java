package dev.wildhearth.runtime.upgrade;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.upgrade.VersionProtocol.Step;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Raises the cluster to {@code version}. Each step begins only after every listed node has completed the previous one,
 * and each is idempotent, so any number of attempts may run concurrently or be interrupted.
 */
public record Finalizer(NodeContext context, int version) {
    /** The last step that was attempted, and the nodes that did not complete it. */
    public record Result(Step step, SortedMap<NodeId, String> failures) {
        public boolean isSuccessful() {
            return failures.isEmpty();
        }
    }

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    public CompletableFuture<Result> finalizeVersion() {
        return CompletableFuture.completedFuture(Step.CHECK)
                .thenComposeAsync(this::executeStep, context.loop()::execute)
                .thenCompose(result -> continueWithStep(result, Step.PREPARE))
                .thenCompose(result -> continueWithStep(result, Step.ACTIVATE));
    }

    /** Sends {@code step} to the nodes that are listed now. Call it on the event loop. */
    public CompletableFuture<Result> executeStep(Step step) {
        var failures = new TreeMap<NodeId, String>();
        CompletableFuture<?>[] requests = listNodes().stream()
                .map(nodeId -> new PendingRequest(nodeId, step)
                        .failure.thenAccept(failure -> failure.ifPresent(reason -> failures.put(nodeId, reason))))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(requests).thenApply(_ -> new Result(step, failures));
    }

    private CompletableFuture<Result> continueWithStep(Result previous, Step step) {
        return previous.isSuccessful() ? executeStep(step) : CompletableFuture.completedFuture(previous);
    }

    private List<NodeId> listNodes() {
        return Stream.of(Role.values())
                .filter(role -> role != Role.ADMIN)
                .flatMap(role -> context.topology().getNodes(role).stream())
                .toList();
    }

    private final class PendingRequest implements ConnectionHandler<VersionProtocol.Response> {
        private final CompletableFuture<Optional<String>> failure = new CompletableFuture<>();
        private final Connection<VersionProtocol.Request> connection;
        private final EventLoop.Timer timer;

        PendingRequest(NodeId nodeId, Step step) {
            connection = context.network().connect(nodeId, VersionProtocol.PROTOCOL, this);
            timer = context.loop().schedule(REQUEST_TIMEOUT, this::onClose);
            connection.send(new VersionProtocol.Request(step, version));
        }

        @Override
        public void onMessage(VersionProtocol.Response response) {
            completeRequest(response.refusal());
        }

        @Override
        public void onClose() {
            completeRequest(Optional.of("it does not answer, or refuses the connection"));
        }

        private void completeRequest(Optional<String> result) {
            timer.cancel();
            connection.close();
            failure.complete(result);
        }
    }
}
