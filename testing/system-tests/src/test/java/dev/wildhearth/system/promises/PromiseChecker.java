package dev.wildhearth.system.promises;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.EditId;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Interval;
import dev.wildhearth.system.promises.History.Login;
import dev.wildhearth.system.promises.History.MarkerObservation;
import dev.wildhearth.system.promises.History.Observation;
import dev.wildhearth.system.promises.History.Reply;
import dev.wildhearth.system.promises.History.Request;
import dev.wildhearth.system.promises.History.WorldState;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the documented guarantees against only what clients saw. It shares no code with the checker module. */
final class PromiseChecker {
    enum Check {
        /** Every edit that was answered before the state was read has consumed its sequence number. */
        DURABILITY,
        /** The state is the initial state plus each saved edit, once. Other outcomes and machine steps add nothing. */
        BALANCES,
        /** All replies for one sequence number agree. */
        STABLE_OUTCOME,
        /** A client gets no outcome for a sequence number that a later login took over. */
        SUPERSESSION,
        /** Dependent edits of one player have the outcomes of a sequential run. */
        SUBMISSION_ORDER,
        /** A version has the same contents for all clients, also where a gateway confirmed a client's copy. */
        ONE_HISTORY,
        MONOTONIC_VERSIONS,
        /** A new client sees nothing older than what any client saw before it started. */
        FRESH_LOGIN,
        /** Only saved markers are shown. */
        COMMITTED_VIEWS,
        /** No edit is both sent and saved while no worker reaches a lock majority. */
        NO_SPECULATION
    }

    private final History history;
    private final WorldState initialState;
    private final Map<EditId, Reply> firstReplies = new HashMap<>();
    /** By client index, the last sequence number before the next login of that player. */
    private final Map<Integer, Long> sequenceLimits = new HashMap<>();
    /** The requests that own their sequence number, in each player's submission order. */
    private final List<Request> executedRequests;

    private final Map<Check, String> violations = new EnumMap<>(Check.class);

    PromiseChecker(History history, WorldState initialState) {
        this.history = history;
        this.initialState = initialState;
        history.replies().forEach(reply -> firstReplies.putIfAbsent(reply.id(), reply));
        var latestLogins = new HashMap<Integer, Login>();
        for (Login login : history.logins()) {
            Login previous = latestLogins.put(login.playerId(), login);
            if (previous != null) {
                sequenceLimits.put(previous.clientIndex(), login.lastSequenceNumber());
            }
        }
        executedRequests = history.requests().stream()
                .filter(request -> !isSuperseded(request.clientIndex(), request.id()))
                .toList();
    }

    static boolean isSaved(Reply reply) {
        return reply.outcome() == Outcome.SAVED;
    }

    /** Returns the first violation of each check. {@code state} must have all edits answered before {@code readMillis}. */
    Map<Check, String> findViolations(WorldState state, long readMillis, List<Interval> lockOutages) {
        violations.clear();
        checkReplies(state, readMillis);
        checkBalances(state, readMillis);
        checkSubmissionOrder();
        checkObservations();
        Map<Account, Reply> savedChanges = indexSavedChanges();
        for (MarkerObservation observation : history.markerObservations()) {
            checkCondition(savedChanges.containsKey(observation.marker()), Check.COMMITTED_VIEWS, observation);
        }
        for (Interval outage : lockOutages) {
            streamSavedRequests()
                    .filter(request -> request.timeMillis() > outage.startMillis())
                    .map(this::getReply)
                    .forEach(reply -> checkCondition(
                            reply.timeMillis() >= outage.endMillis(), Check.NO_SPECULATION, reply, outage));
        }
        return new EnumMap<>(violations);
    }

    Map<Account, Long> computeBalances(Predicate<EditId> isIncluded) {
        var balances = new HashMap<>(initialState.balances());
        streamSavedRequests()
                .filter(request -> isIncluded.test(request.id()))
                .forEach(request -> applyChanges(request, balances));
        Craters.reduceToggles(balances);
        balances.values().removeIf(balance -> balance == 0);
        return balances;
    }

    /** Describes the history's size, and the delay from a marker's reply to its delta during {@code healthyInterval}. */
    String formatSummary(Interval healthyInterval) {
        Map<Account, Reply> savedChanges = indexSavedChanges();
        var delaysMillis = new LongSummaryStatistics();
        for (MarkerObservation observation : history.markerObservations()) {
            Reply reply = savedChanges.get(observation.marker());
            if (reply != null
                    && !observation.isSnapshot()
                    && reply.timeMillis() >= healthyInterval.startMillis()
                    && reply.timeMillis() < healthyInterval.endMillis()) {
                delaysMillis.accept(observation.timeMillis() - reply.timeMillis());
            }
        }
        return "outcomes=%s repeatedReplyCount=%d supersededEditCount=%d loginCount=%d observationCount=%d healthyDeltaCount=%d maxVisibilityMillis=%d"
                .formatted(
                        firstReplies.values().stream()
                                .collect(Collectors.groupingBy(
                                        PromiseChecker::formatOutcome, TreeMap::new, Collectors.counting())),
                        history.replies().size() - firstReplies.size(),
                        history.requests().size() - executedRequests.size(),
                        history.logins().size(),
                        history.observations().size(),
                        delaysMillis.getCount(),
                        delaysMillis.getMax());
    }

    private static String formatOutcome(Reply reply) {
        return reply.outcome() + (reply.outcome() == Outcome.EXPIRED ? "(" + reply.reason() + ")" : "");
    }

    private void checkReplies(WorldState state, long readMillis) {
        for (Reply reply : history.replies()) {
            Reply first = requireNonNull(firstReplies.get(reply.id()));
            checkCondition(reply.outcome() == first.outcome(), Check.STABLE_OUTCOME, first, reply);
            checkCondition(!isSuperseded(reply.clientIndex(), reply.id()), Check.SUPERSESSION, reply);
            checkCondition(reply.timeMillis() >= readMillis || state.containsEdit(reply.id()), Check.DURABILITY, reply);
        }
        var usedIds = new HashSet<EditId>();
        executedRequests.forEach(request -> checkCondition(usedIds.add(request.id()), Check.DURABILITY, request));
    }

    private void checkBalances(WorldState state, long readMillis) {
        Map<Account, Long> differences = computeBalances(id ->
                state.containsEdit(id) || requireNonNull(firstReplies.get(id)).timeMillis() < readMillis);
        state.balances().forEach((account, balance) -> differences.merge(account, -balance, Long::sum));
        differences.forEach(
                (account, missingCount) -> checkCondition(missingCount == 0, Check.BALANCES, account, missingCount));
    }

    private void checkSubmissionOrder() {
        var balances = new HashMap<>(initialState.balances());
        for (Request request : executedRequests) {
            if (request.operation().isPrivate() && getReply(request).outcome() != Outcome.EXPIRED) {
                boolean hasItems = request.operation().changes().entrySet().stream()
                        .allMatch(change -> balances.getOrDefault(change.getKey(), 0L) + change.getValue() >= 0);
                checkCondition(isSaved(getReply(request)) == hasItems, Check.SUBMISSION_ORDER, getReply(request));
                if (hasItems) {
                    applyChanges(request, balances);
                }
            }
        }
    }

    private void checkObservations() {
        var startMillisByClient = new HashMap<Integer, Long>();
        history.logins().forEach(login -> startMillisByClient.put(login.clientIndex(), login.startMillis()));
        var firstByVersion = new HashMap<Holder, NavigableMap<Long, Observation>>();
        var latestByClient = new HashMap<Map.Entry<Integer, Holder>, Observation>();
        for (Observation observation : history.observations()) {
            var versions = firstByVersion.computeIfAbsent(observation.holder(), _ -> new TreeMap<>());
            Observation first = versions.computeIfAbsent(observation.version(), _ -> observation);
            checkCondition(first.contentHash() == observation.contentHash(), Check.ONE_HISTORY, first, observation);
            Observation previous =
                    latestByClient.put(Map.entry(observation.clientIndex(), observation.holder()), observation);
            if (previous != null) {
                checkCondition(
                        previous.version() <= observation.version(), Check.MONOTONIC_VERSIONS, previous, observation);
                continue;
            }
            long startMillis = requireNonNull(startMillisByClient.get(observation.clientIndex()));
            for (Observation newer :
                    versions.tailMap(observation.version(), false).values()) {
                // A chest has its chunk's version, which also rises while the chest is unchanged.
                boolean isFresh = newer.timeMillis() >= startMillis || newer.contentHash() == observation.contentHash();
                checkCondition(isFresh, Check.FRESH_LOGIN, newer, observation);
            }
        }
    }

    private Map<Account, Reply> indexSavedChanges() {
        var replies = new HashMap<Account, Reply>();
        streamSavedRequests()
                .forEach(request -> request.operation()
                        .changes()
                        .keySet()
                        .forEach(account -> replies.put(account, getReply(request))));
        return replies;
    }

    private Stream<Request> streamSavedRequests() {
        return executedRequests.stream().filter(request -> isSaved(getReply(request)));
    }

    private Reply getReply(Request request) {
        return requireNonNull(firstReplies.get(request.id()), () -> "edit has no outcome: id=" + request.id());
    }

    private boolean isSuperseded(int clientIndex, EditId id) {
        return id.sequenceNumber() > sequenceLimits.getOrDefault(clientIndex, Long.MAX_VALUE);
    }

    private static void applyChanges(Request request, Map<Account, Long> balances) {
        request.operation().changes().forEach((account, change) -> balances.merge(account, change, Long::sum));
    }

    private void checkCondition(boolean condition, Check check, Object... evidence) {
        if (!condition) {
            violations.computeIfAbsent(check, _ -> Arrays.toString(evidence));
        }
    }
}
