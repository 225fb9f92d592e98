package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Sends an administrative request to one copy of a partition after another, until a majority of them agrees. */
public final class MajorityQueries {
    /** Combines the answers of several copies. */
    public interface Voter<T> {
        /** Derives a result from at least {@code quorum} answers, if that many agree. */
        Optional<T> findAgreement(List<T> answers, int quorum);

        /** Returns whether no further copy could add to {@code result}. */
        default boolean isComplete(T result) {
            return true;
        }

        /** Returns whether an incomplete result is a failure unless every copy has answered. */
        default boolean requiresAllCopies() {
            return false;
        }
    }

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** The first pass over the copies may spend the whole timeout on one silent store. */
    private static final int MIN_PASS_COUNT = 2;

    private final EventLoop loop;
    private final PartitionView partitionView;

    /**
     * The stores whose last request failed, which are asked last. One whose answer is optional is skipped until this time,
     * which is as far after the failure as the request took.
     */
    private final Map<NodeId, Long> retryNanosByStore = new HashMap<>();

    MajorityQueries(EventLoop loop, PartitionView partitionView) {
        this.loop = loop;
        this.partitionView = partitionView;
    }

    /** Any thread may call it. {@code request} and {@code voter} run on the event loop. */
    <T> CompletableFuture<T> queryCopies(
            int partition, Duration timeout, Function<NodeId, CompletableFuture<T>> request, Voter<T> voter) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> new Query<>(partition, timeout, request, voter, result).startPass());
        return result;
    }

    private final class Query<T> {
        private final int partition;
        private final long deadlineNanos;
        private final Function<NodeId, CompletableFuture<T>> request;
        private final Voter<T> voter;
        private final CompletableFuture<T> result;
        private final Map<NodeId, T> answersByStore = new LinkedHashMap<>();
        private final ArrayDeque<NodeId> remainingStores = new ArrayDeque<>();

        /** The stores that have refused with an {@link UnconfirmedRecordsException} in this pass. */
        private final List<NodeId> unconfirmedStores = new ArrayList<>();

        /** Each store's latest failure, since an unreachable store's must not hide another's reason. */
        private final Map<NodeId, String> failuresByStore = new TreeMap<>();

        private Optional<T> agreement = Optional.empty();
        private int copyCount;
        private int passCount;

        Query(
                int partition,
                Duration timeout,
                Function<NodeId, CompletableFuture<T>> request,
                Voter<T> voter,
                CompletableFuture<T> result) {
            this.partition = partition;
            this.request = request;
            this.voter = voter;
            this.result = result;
            deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
        }

        void startPass() {
            var copies = new ArrayList<>(partitionView.getServingStores(partition));
            passCount++;
            unconfirmedStores.clear();
            copyCount = copies.size();
            answersByStore.keySet().retainAll(copies);
            Collections.sort(copies);
            Collections.rotate(copies, -partition);
            copies.sort(Comparator.comparingLong(store -> retryNanosByStore.getOrDefault(store, Long.MIN_VALUE)));
            copies.removeAll(answersByStore.keySet());
            remainingStores.addAll(copies);
            sendNextRequest();
        }

        private void sendNextRequest() {
            long startNanos = loop.getMonotonicNanos();
            if (agreement.isPresent() || canUseSingleAnswer()) {
                remainingStores.removeIf(store -> retryNanosByStore.getOrDefault(store, startNanos) > startNanos);
            }
            NodeId store = remainingStores.poll();
            if (store == null) {
                finishPass();
                return;
            }
            var _ = request.apply(store).whenComplete((answer, failure) -> {
                try {
                    if (failure == null) {
                        failuresByStore.remove(store);
                        addAnswer(store, answer);
                    } else {
                        retryNanosByStore.put(store, 2 * loop.getMonotonicNanos() - startNanos);
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        failuresByStore.put(store, String.valueOf(cause));
                        if (cause instanceof UnconfirmedRecordsException) {
                            unconfirmedStores.add(store);
                        }
                    }
                    if (!result.isDone()) {
                        sendNextRequest();
                    }
                } catch (RuntimeException e) {
                    result.completeExceptionally(e);
                }
            });
        }

        private void addAnswer(NodeId store, T answer) {
            retryNanosByStore.remove(store);
            answersByStore.put(store, answer);
            updateAgreement(ReadQuorum.computeMajority(copyCount));
        }

        private void updateAgreement(int quorum) {
            if (answersByStore.size() >= quorum) {
                agreement = voter.findAgreement(List.copyOf(answersByStore.values()), quorum);
                agreement.filter(voter::isComplete).ifPresent(result::complete);
            }
        }

        private boolean canUseSingleAnswer() {
            return ReadQuorum.allowsFallback(copyCount) && answersByStore.size() == 1;
        }

        private void finishPass() {
            if (canUseSingleAnswer()) {
                updateAgreement(1);
            }
            if (result.isDone()) {
                return;
            }
            if (agreement.isPresent() && voter.requiresAllCopies() && answersByStore.size() < copyCount) {
                failQuery("only an unavailable copy may have the changes");
            } else if (agreement.isPresent()) {
                result.complete(agreement.get());
            } else if (!unconfirmedStores.isEmpty() && answersByStore.size() + unconfirmedStores.size() < copyCount) {
                result.completeExceptionally(new UnconfirmedRecordsException(("no majority of copies agrees, because"
                                + " only an unavailable store can confirm audit records from a peer: partition=%d"
                                + " answering_stores=%s unconfirmed_stores=%s")
                        .formatted(partition, answersByStore.keySet(), unconfirmedStores)));
            } else if (passCount >= MIN_PASS_COUNT && loop.getMonotonicNanos() > deadlineNanos) {
                failQuery("no majority of copies agrees; check `cluster status` and `world compare`");
            } else {
                loop.schedule(RETRY_DELAY, this::startPass);
            }
        }

        private void failQuery(String reason) {
            String failures = copyCount == 0 ? "no serving store is known" : failuresByStore.toString();
            result.completeExceptionally(new IOException("%s: partition=%d answering_stores=%s failures=%s"
                    .formatted(reason, partition, answersByStore.keySet(), failures)));
        }
    }
}
