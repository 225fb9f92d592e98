package dev.wildhearth.simulator.workload;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.PredictedView;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.EscrowPlugin;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Players who edit the {@link Town}, move, open containers, reconnect and log in twice. */
public final class Workload {
    private static final int MAX_SETUP_ATTEMPTS = 20;
    private static final List<String> MACHINE_LABELS = List.of("forward", "backward");

    /** Time for every view to catch up after the last edit. */
    private static final int STEPS_PER_ESCROW = 7;

    private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final HistoryRecorder history;
    private final Choices choices;
    private final Optional<EntityWorkload> entities;
    private final List<Long> playerIds;
    private final int maxStepIntervalMillis;
    private final double connectionChangeProbability;

    /** A player has several after a double login, until the gateways close the superseded ones. */
    private final List<PlayerClient> clients = new ArrayList<>();

    private final Map<PlayerClient, PredictedView> predictedViews = new LinkedHashMap<>();
    private final SimulatedChunkCache chunkCache = new SimulatedChunkCache();
    private final Set<Long> erasableIds = new HashSet<>();
    private final Set<Long> erasedIds = new HashSet<>();
    private boolean isStopped;
    private boolean isPaused;
    private int stepCount;

    public Workload(SimulatedCluster cluster, HistoryRecorder history) {
        this(cluster, history, Optional.empty());
    }

    public Workload(SimulatedCluster cluster, HistoryRecorder history, Optional<EntityWorkload> entities) {
        this.entities = entities;
        this.cluster = cluster;
        this.history = history;
        choices = cluster.getChoices();
        int playerCount = choices.random().nextInt(3, 10);
        // Every second player is no administrator.
        playerIds = LongStream.rangeClosed(1, playerCount)
                .mapToObj(number -> number % 2 == 0 ? PlayerTransport.FIRST_TELEPORTING_PLAYER_ID + number : number)
                .toList();
        maxStepIntervalMillis = choices.drawElement(List.of(100, 250, 600));
        connectionChangeProbability = choices.drawElement(List.of(0.005, 0.03, 0.08));
    }

    /** Builds the town, and starts the random steps. */
    public void startPlayers() {
        replaceClosedClients();
        var actions = new ArrayList<Action>();
        Town.ALL_CHESTS.forEach(position -> actions.add(Town.installChest(position, 100, 2)));
        actions.add(Town.installConveyor(
                MACHINE_LABELS.getFirst(), Town.MACHINE_CHESTS, true, choices.drawElement(List.of(3, 10, 50))));
        actions.add(Town.installConveyor(
                MACHINE_LABELS.getLast(),
                Town.MACHINE_CHESTS.reversed().subList(0, 2),
                true,
                choices.drawElement(List.of(4, 50))));
        playerIds.forEach(playerId -> actions.add(ActionGenerator.grantSupplies(playerId)));
        saveSetup(actions);
        runStep();
    }

    /** Repeats the unsaved actions while any expires, as it may under a short edit deadline. Later ones can depend on it. */
    private void saveSetup(List<Action> actions) {
        List<Action> unsavedActions = actions;
        for (int attemptIndex = 0; attemptIndex < MAX_SETUP_ATTEMPTS; attemptIndex++) {
            var failedActions = new ArrayList<Action>();
            var statuses = EnumSet.noneOf(EditResult.Status.class);
            unsavedActions.forEach(action -> clients.getFirst().getSdk().submit(action, result -> {
                countResult(action, result);
                statuses.add(result.status());
                if (!result.isSaved()) {
                    failedActions.add(action);
                }
            }));
            waitUntilResolved();
            if (!statuses.contains(EditResult.Status.EXPIRED)) {
                return;
            }
            unsavedActions = failedActions;
        }
        throw new AssertionError("liveness: the set-up expires repeatedly: unsaved_count=" + unsavedActions.size());
    }

    /** While {@code newIsPaused} is true, the players stay connected and start no further step. */
    public void setPaused(boolean newIsPaused) {
        isPaused = newIsPaused;
    }

    public List<Long> getPlayerIds() {
        return playerIds;
    }

    /** Makes a ban the expected end of the player's clients. They keep logging in. */
    public void expectErasure(long playerId) {
        erasableIds.add(playerId);
    }

    /** Starts no further client of the player, and makes {@link #checkProgress} require that none remains. */
    public void confirmErasure(long playerId) {
        erasedIds.add(playerId);
    }

    public void stopPlayers() {
        isStopped = true;
    }

    /** Requires that every edit gets an outcome, every player can save an edit on all chunks, and machines step. */
    public void checkProgress() {
        entities.ifPresent(EntityWorkload::finishOperations);
        waitUntilResolved();
        var savedClients = new HashSet<PlayerClient>();
        Map<String, Long> initialStepCounts =
                MACHINE_LABELS.stream().collect(Collectors.toMap(label -> label, this::countSteps));
        cluster.waitUntil(
                () -> {
                    replaceClosedClients();
                    for (PlayerClient client : clients) {
                        if (!savedClients.contains(client) && client.getSdk().getPendingEditCount() == 0) {
                            client.getSdk().submit(Town.changeAllChunks(), result -> {
                                if (result.isSaved()) {
                                    savedClients.add(client);
                                }
                            });
                        }
                    }
                    return savedClients.containsAll(clients)
                            && clients.size() == playerIds.size() - erasedIds.size()
                            && clients.stream()
                                    .allMatch(client -> client.getSdk().isConnected());
                },
                () -> "not every player has exactly one client that saves edits: clients=" + clients);
        for (String label : MACHINE_LABELS) {
            cluster.waitUntil(
                    () -> countSteps(label) > requireNonNull(initialStepCounts.get(label)),
                    () -> "machine does not step: label=" + label);
        }
        entities.ifPresent(workload -> workload.checkProgress(
                () -> clients.stream().filter(PlayerClient::isAdmin).findFirst().orElseThrow()));
        waitUntilResolved();
    }

    /** Closes the containers that machines still change, lets the views catch up, and records them. */
    public void recordFinalViews() {
        clients.forEach(client -> ActionGenerator.listMachineContainers().forEach(client.getSdk()::closeContainer));
        entities.ifPresent(EntityWorkload::checkViews);
        cluster.getSimulation().runFor(CONVERGENCE_TIME);
        clients.removeIf(PlayerClient::isClosed);
        clients.forEach(PlayerClient::recordFinalView);
        predictedViews.forEach((client, view) -> {
            if (view.getPredictedEditCount() > 0) {
                throw new AssertionError("predictions never end: client=%s editCount=%d"
                        .formatted(client, view.getPredictedEditCount()));
            }
        });
    }

    private void runStep() {
        if (isStopped) {
            return;
        }
        cluster.getSimulation().schedule(choices.drawDuration(1, maxStepIntervalMillis), this::runStep);
        if (isPaused) {
            return;
        }
        replaceClosedClients();
        PlayerClient client = choices.drawElement(clients);
        var generator = new ActionGenerator(choices, client, playerIds);
        if (!client.isAdmin() && client.getSdk().isConnected() && choices.drawEvent(0.8)) {
            client.getSdk().moveTo(Town.WORKING_POSITION);
        }
        for (int count = choices.drawEvent(0.1) ? 5 : 1; count > 0; count--) {
            Action action = generator.drawAction(choices.drawElement(ActionGenerator.WEIGHTED_ACTION_IDS));
            PredictedView view = predictedViews.get(client);
            submitAction(client, view == null ? action : view.addExpectations(action));
        }
        if (++stepCount % STEPS_PER_ESCROW == 0) {
            Position anchor = Town.ALL_CHESTS.get(stepCount % Town.ALL_CHESTS.size());
            client.getSdk()
                    .submit(
                            EscrowPlugin.createAction("escrow/" + stepCount % 2, anchor),
                            result -> cluster.getTrace().addCount("saved.escrow", result.isSaved() ? 1 : 0));
        }
        entities.ifPresent(workload -> workload.runStep(client));
        if (choices.drawEvent(0.15)) {
            client.getSdk().openContainer(generator.drawContainer());
        }
        if (choices.drawEvent(0.05)) {
            client.getSdk().closeContainer(generator.drawContainer());
        }
        if (choices.drawEvent(0.05)) {
            client.getSdk().moveTo(generator.drawBlock(_ -> true));
        }
        if (choices.drawEvent(connectionChangeProbability)) {
            // The delay lets the change overlap the edits above.
            cluster.getSimulation().schedule(choices.drawDuration(1, 30), () -> changeConnection(client));
        }
    }

    private void changeConnection(PlayerClient client) {
        if (isStopped) {
            return;
        }
        switch (choices.random().nextInt(4)) {
            case 0 -> startClient(client.getPlayerId());
            case 1 -> client.getSdk().close();
            default -> client.getSdk().reconnect();
        }
    }

    private void submitAction(PlayerClient client, Action action) {
        client.getSdk().submit(action, result -> countResult(action, result));
    }

    private void countResult(Action action, EditResult result) {
        if (result.isSaved()) {
            cluster.getTrace().addCount("saved." + ActionId.forNumber(action.actionId()), 1);
        } else if (result.reason().matches("(quota exceeded|missing permission|out of reach|.* another player):.*")) {
            cluster.getTrace()
                    .addCount("refused." + result.reason().split(":", 2)[0].replace(' ', '_'), 1);
        }
    }

    private void replaceClosedClients() {
        clients.removeIf(PlayerClient::isClosed);
        playerIds.stream()
                .filter(playerId -> !erasedIds.contains(playerId))
                .filter(playerId -> clients.stream().noneMatch(client -> client.getPlayerId() == playerId))
                .forEach(this::startClient);
    }

    private void startClient(long playerId) {
        var settings = ClientSettings.DEFAULTS.withViewRadiusChunks(choices.drawEvent(0.7) ? 1 : 0);
        if (playerId % 2 == 0) {
            settings = settings.withChunkCache(chunkCache);
        }
        boolean followsRedirects = playerId % 4 != 0;
        PlayerClient client;
        // A prediction in a chunk outside the view lasts until the player returns, so only a full view predicts.
        if (playerId % 3 == 0 && settings.viewRadiusChunks() == 1) {
            var view = new PredictedView();
            client = new PlayerClient(cluster, history, playerId, settings, followsRedirects, view);
            predictedViews.put(client, view);
        } else if (entities.isPresent() && settings.viewRadiusChunks() == 1) {
            ClientSettings viewSettings = settings;
            client = entities.get()
                    .startObserver(observer ->
                            new PlayerClient(cluster, history, playerId, viewSettings, followsRedirects, observer));
        } else {
            client = new PlayerClient(cluster, history, playerId, settings, followsRedirects);
        }
        client.expectBan(() -> erasableIds.contains(playerId)
                || entities.filter(workload -> workload.wasBanned(playerId)).isPresent());
        choices.drawSubset(Town.CHESTS).forEach(client.getSdk()::openContainer);
        clients.add(client);
    }

    private void waitUntilResolved() {
        Supplier<List<PlayerClient>> waitingClients = () -> clients.stream()
                .filter(client -> client.getSdk().getPendingEditCount() > 0)
                .toList();
        cluster.waitUntil(
                () -> waitingClients.get().isEmpty(), () -> "edits have no outcome: clients=" + waitingClients.get());
    }

    private long countSteps(String label) {
        return Stream.of("saved", "idle")
                .mapToLong(outcome -> cluster.sumMetric("machine_steps_total", "label", label, "outcome", outcome))
                .sum();
    }
}
