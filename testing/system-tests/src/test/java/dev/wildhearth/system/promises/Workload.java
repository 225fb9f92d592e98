package dev.wildhearth.system.promises;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Kind;
import dev.wildhearth.system.promises.History.MarkerObservation;
import dev.wildhearth.system.promises.History.Operation;
import dev.wildhearth.system.promises.History.Reply;
import dev.wildhearth.system.promises.History.WorldState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Players who edit, trade, resend, reconnect and log in twice. Its state belongs to one client loop. */
final class Workload implements AutoCloseable {
    static final int PLAYER_COUNT = 40;

    private static final int MACHINE_OWNER_ID = PLAYER_COUNT + 1;
    /** The chunks in view, two chests and the player's record. */
    private static final int HOLDERS_PER_CLIENT = Sites.VIEW_CHUNK_COUNT + 3;

    private static final int MAX_PENDING_EDITS = 12;

    private final History history = new History();
    private final Map<Integer, String> tokens = new TreeMap<>();
    private final Map<Integer, RecordingClient> clients = new TreeMap<>();
    private final ClientRuntime runtime;
    private final ClientLoop loop;
    private final SplittableRandom random;
    private final OperationFactory operations;
    private final WildhearthClient machineOwner;
    private final List<RecordingClient> allClients = new ArrayList<>();
    private final List<Account> savedNearbyMarkers = new ArrayList<>();
    private boolean isOverloading;
    private boolean isCheckingViews;
    private boolean isStopped;

    Workload(Cluster cluster, long seed) throws IOException {
        ClusterConfig config = cluster.getConfig();
        var gateways = config.getNodes(Role.GATEWAY).stream()
                .map(id -> config.getNode(id).getPlayerUri())
                .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
                .toList();
        runtime = new ClientRuntime(gateways, cluster.getDirectory().getTrustedCertificatesFile(), 1);
        loop = runtime.selectLoop();
        random = new SplittableRandom(seed);
        operations = new OperationFactory(random);
        TokenIssuer issuer = cluster.createTokenIssuer();
        Instant expiration = Instant.now().plus(Duration.ofDays(1));
        for (int playerId = 1; playerId <= PLAYER_COUNT; playerId++) {
            tokens.put(playerId, issuer.issueToken(playerId, List.of("admin", "remote", "teleport"), expiration));
        }
        String ownerToken = issuer.issueToken(MACHINE_OWNER_ID, List.of("admin", "remote"), expiration);
        machineOwner = loop.startClient(
                () -> ownerToken,
                ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(RunningCluster.TIMEOUT));
    }

    /** Stocks an empty world, starts the load, and returns the state between the two. */
    WorldState startLoad() {
        loop.execute(() -> tokens.keySet().forEach(playerId -> {
            RecordingClient client = connectPlayer(playerId);
            OperationFactory.createSetup(playerId).forEach(setup -> submitSetup(client, setup));
        }));
        waitForClients("setup outcomes", client -> client.isReady(0));
        WorldState initialState = readWorldState();
        saveOwnerEdits(Conveyors.createStartActions());
        loop.execute(() -> tokens.keySet().forEach(this::runPlayerStep));
        return initialState;
    }

    void stopLoad() {
        loop.execute(() -> isStopped = true);
        waitForClients("outcomes of all edits", client -> client.isReady(0));
    }

    void stopMachines() {
        saveOwnerEdits(Conveyors.createStopActions());
    }

    /** While {@code isEnabled}, all random edits are large explosions. */
    void setOverloading(boolean isEnabled) {
        loop.execute(() -> isOverloading = isEnabled);
    }

    /** Waits until every player has received {@code editCount} further {@code SAVED} replies. */
    void waitForProgress(int editCount) {
        int firstIndex = callOnLoop(() -> history.replies().size());
        waitUntil("saved edits of every player", () -> {
            var savedCounts = new int[PLAYER_COUNT];
            streamReplies(firstIndex)
                    .filter(PromiseChecker::isSaved)
                    .forEach(reply -> savedCounts[reply.id().playerId() - 1]++);
            return Arrays.stream(savedCounts).allMatch(count -> count >= editCount);
        });
    }

    /** Counts the edits that were answered {@code EXPIRED} with {@code reason}. */
    long countExpirations(String reason) {
        return callOnLoop(() -> streamReplies(0)
                .filter(reply ->
                        reply.outcome() == Outcome.EXPIRED && reply.reason().equals(reason))
                .map(Reply::id)
                .distinct()
                .count());
    }

    /** Waits until every player has seen a conveyor move a tracer. */
    void waitForMachineSteps() {
        var firstCounts = new HashMap<Integer, Integer>();
        var waitingPlayerIds = new HashSet<>(tokens.keySet());
        waitUntil("the changes of conveyor steps", () -> {
            waitingPlayerIds.removeIf(playerId -> {
                HolderView view =
                        getClient(playerId).getViews().get(new Holder(Kind.CONVEYOR_CHEST, playerId % Sites.COUNT));
                if (view == null) {
                    return false;
                }
                int count = view.countItems(Conveyors.TRACER_TYPE);
                return count != firstCounts.computeIfAbsent(playerId, _ -> count);
            });
            return waitingPlayerIds.isEmpty();
        });
    }

    /**
     * Waits until each client has every marker in its view that was saved or that any client has seen. Clients start no login or reconnect
     * meanwhile, because that would repair a stale view.
     */
    void waitForMarkers() {
        List<Account> markers = callOnLoop(() -> {
            isCheckingViews = true;
            return Stream.concat(
                            savedNearbyMarkers.stream(),
                            history.markerObservations().stream().map(MarkerObservation::marker))
                    .distinct()
                    .toList();
        });
        waitForClients(
                "all markers in their views",
                client -> client.getViews().size() == HOLDERS_PER_CLIENT
                        && markers.stream().allMatch(marker -> {
                            HolderView view = client.getViews().get(marker.holder());
                            return view == null || view.containsBlock(marker);
                        }));
        loop.execute(() -> isCheckingViews = false);
    }

    /**
     * Waits until the views that the current clients built from updates add up to {@code expectedBalances}. It omits
     * conveyor chests, since a client sees only one of a ring.
     */
    void waitForViews(Map<Account, Long> expectedBalances) {
        waitForClients("views that show all saved edits", client -> {
            var expected = new HashMap<>(expectedBalances);
            expected.keySet().removeIf(account -> !client.getViews().containsKey(account.holder()));
            var actual = new HashMap<Account, Long>();
            client.getViews().forEach((holder, view) -> view.addBalances(holder, actual));
            Stream.of(expected, actual)
                    .forEach(balances -> balances.keySet()
                            .removeIf(account -> account.holder().kind() == Kind.CONVEYOR_CHEST));
            return actual.equals(expected);
        });
    }

    /** Replaces every client with a new one, and returns what their first snapshots show. No machine may run. */
    WorldState readWorldState() {
        loop.execute(() -> {
            clients.values().forEach(RecordingClient::close);
            tokens.keySet().forEach(this::connectPlayer);
        });
        waitForClients("snapshots", client -> client.getViews().size() == HOLDERS_PER_CLIENT);
        return callOnLoop(() -> {
            var state = new WorldState(new HashMap<>(), new HashMap<>());
            var views = new HashMap<Holder, HolderView>();
            clients.values().forEach(client -> views.putAll(client.getViews()));
            views.forEach((holder, view) -> view.addBalances(holder, state.balances()));
            history.logins()
                    .forEach(login -> state.lastSequenceNumbers().put(login.playerId(), login.lastSequenceNumber()));
            return state;
        });
    }

    int countConfirmations() {
        return callOnLoop(() -> allClients.stream()
                .mapToInt(RecordingClient::getConfirmationCount)
                .sum());
    }

    History copyHistory() {
        return callOnLoop(history::createCopy);
    }

    @Override
    public void close() {
        runtime.close();
    }

    /** The first edits of a cold cluster can expire on a busy machine. */
    private static void submitSetup(RecordingClient client, Operation setup) {
        client.submitOperation(setup, result -> {
            if (result.status() == EditResult.Status.EXPIRED) {
                submitSetup(client, setup);
            }
        });
    }

    private void saveOwnerEdits(List<Action> actions) {
        for (Action action : actions) {
            Polling.waitUntil(
                    () -> {
                        EditResult result = RunningCluster.awaitResult(machineOwner.submitAsync(action));
                        assertThat(result.status())
                                .as(result.reason())
                                .isIn(EditResult.Status.SAVED, EditResult.Status.EXPIRED);
                        return result.isSaved();
                    },
                    RunningCluster.TIMEOUT,
                    () -> "edit expires repeatedly: action=" + action);
        }
    }

    private Stream<Reply> streamReplies(int firstIndex) {
        return history.replies().subList(firstIndex, history.replies().size()).stream();
    }

    private RecordingClient connectPlayer(int playerId) {
        String token = requireNonNull(tokens.get(playerId));
        var client = new RecordingClient(loop, history, allClients.size(), playerId, token, clients.get(playerId));
        clients.put(playerId, client);
        allClients.add(client);
        return client;
    }

    private RecordingClient getClient(int playerId) {
        return requireNonNull(clients.get(playerId));
    }

    private void runPlayerStep(int playerId) {
        if (isStopped) {
            return;
        }
        loop.schedule(Duration.ofMillis(random.nextInt(300)), () -> runPlayerStep(playerId));
        RecordingClient client = getClient(playerId);
        if (!client.isReady(Integer.MAX_VALUE)) {
            return;
        }
        for (int count = random.nextInt(1, 5); count > 0 && client.isReady(MAX_PENDING_EDITS); count--) {
            Operation operation = isOverloading
                    ? operations.createLargeExplosion()
                    : operations.createRandomOperation(playerId, client.getViews());
            client.submitOperation(operation, _ -> {});
        }
        int choice = random.nextInt(200);
        if (choice == 0 && !isCheckingViews) {
            connectPlayer(playerId);
            editUntilSuperseded(playerId, client);
        } else if (choice <= 2 && !isCheckingViews) {
            placeMarkerAndReconnect(playerId, client);
        } else if (choice < 20) {
            client.resendEdit(random.nextInt(64));
        } else if (choice < 60 && client.isReady(MAX_PENDING_EDITS)) {
            startTrade(playerId, (playerId + random.nextInt(PLAYER_COUNT - 1)) % PLAYER_COUNT + 1);
        }
    }

    /** The marker can commit while the client is disconnected, so that the next gateway must not confirm its chunk. */
    private void placeMarkerAndReconnect(int playerId, RecordingClient client) {
        Operation placement = operations.createNearbyMarker(playerId);
        client.submitOperation(
                placement,
                result -> placement.changes().keySet().stream()
                        .filter(account -> result.isSaved() && account.holder().kind() == Kind.CHUNK)
                        .forEach(savedNearbyMarkers::add));
        loop.execute(client::switchGateway);
    }

    private void editUntilSuperseded(int playerId, RecordingClient client) {
        if (!isStopped && client.isReady(2 * MAX_PENDING_EDITS)) {
            client.submitOperation(operations.createRandomOperation(playerId, client.getViews()), _ -> {});
            loop.schedule(Duration.ofMillis(5), () -> editUntilSuperseded(playerId, client));
        }
    }

    private void startTrade(int senderId, int recipientId) {
        var sender = new Holder(Kind.PLAYER, senderId);
        var recipient = new Holder(Kind.PLAYER, recipientId);
        Items offered = operations.selectItems(getClient(senderId).getViews().get(sender));
        Items requested =
                operations.selectItems(getClient(recipientId).getViews().get(recipient));
        Action offer = Actions.offerTrade(recipientId, List.of(offered), List.of(requested));
        getClient(senderId).submitOperation(new Operation(offer, Map.of(), false), result -> {
            if (result.isSaved() && !isStopped && getClient(recipientId).isReady(MAX_PENDING_EDITS)) {
                Action acceptance = Actions.acceptTrade(senderId, result.sequenceNumber());
                getClient(recipientId)
                        .submitOperation(
                                OperationFactory.createSwap(acceptance, sender, offered, recipient, requested),
                                _ -> {});
            }
        });
    }

    private void waitForClients(String description, Predicate<RecordingClient> condition) {
        waitUntil(description, () -> clients.values().stream().allMatch(condition));
    }

    private void waitUntil(String description, Supplier<Boolean> condition) {
        Polling.waitUntil(
                () -> callOnLoop(condition), RunningCluster.TIMEOUT, () -> "clients did not receive " + description);
    }

    private <T> T callOnLoop(Supplier<T> function) {
        return RunningCluster.awaitResult(CompletableFuture.supplyAsync(function, loop::execute));
    }
}
