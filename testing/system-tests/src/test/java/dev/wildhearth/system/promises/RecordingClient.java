package dev.wildhearth.system.promises;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.netty.ClientLoop;
import dev.wildhearth.protocol.ChunkDelta;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ChunkVersion;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.ContainerUpdate;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.system.promises.History.Account;
import dev.wildhearth.system.promises.History.EditId;
import dev.wildhearth.system.promises.History.Holder;
import dev.wildhearth.system.promises.History.Kind;
import dev.wildhearth.system.promises.History.Login;
import dev.wildhearth.system.promises.History.MarkerObservation;
import dev.wildhearth.system.promises.History.Observation;
import dev.wildhearth.system.promises.History.Operation;
import dev.wildhearth.system.promises.History.Reply;
import dev.wildhearth.system.promises.History.Request;
import dev.wildhearth.world.Terrain;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An SDK client that appends its traffic to a {@link History}. Use it only on its loop. */
final class RecordingClient implements ClientListener, Transport {
    private final ClientLoop loop;
    private final History history;
    private final int clientIndex;
    private final int playerId;
    private final long startMillis = System.currentTimeMillis();
    private final WildhearthClient client;
    private final Queue<Operation> unsentOperations = new ArrayDeque<>();
    private final NavigableMap<Long, Edit> sentEdits = new TreeMap<>();
    private final NavigableMap<Long, Edit> unansweredEdits = new TreeMap<>();
    /** Edits of the superseded client that ran without a reply. This client resends them to learn their outcomes. */
    private final NavigableMap<Long, Edit> inheritedEdits = new TreeMap<>();

    private final Map<Holder, HolderView> views = new HashMap<>();
    private final Map<Position, Holder> chestsByPosition = new HashMap<>();
    private final Set<Account> observedMarkers = new HashSet<>();
    private final @Nullable RecordingClient predecessor;
    private @Nullable Connection connection;
    private boolean hasLoggedIn;
    private int confirmationCount;

    RecordingClient(
            ClientLoop loop,
            History history,
            int clientIndex,
            int playerId,
            String token,
            @Nullable RecordingClient predecessor) {
        this.loop = loop;
        this.history = history;
        this.clientIndex = clientIndex;
        this.playerId = playerId;
        this.predecessor = predecessor;
        var settings = ClientSettings.DEFAULTS
                .withViewRadiusChunks(Sites.VIEW_RADIUS_CHUNKS)
                .withEditTimeout(Duration.ofHours(1));
        client = new WildhearthClient(loop, this, new SplittableRandom(), () -> token, settings, this);
        List<Holder> chests = Sites.listChests(playerId % Sites.COUNT);
        chests.forEach(chest -> chestsByPosition.put(Sites.getChestPosition(chest), chest));
        client.moveTo(Sites.getChestPosition(chests.getFirst()));
        chestsByPosition.keySet().forEach(client::openContainer);
        client.start();
    }

    /** Returns whether the client is connected and has at most {@code maxPendingCount} edits without an outcome. */
    boolean isReady(int maxPendingCount) {
        return client.isConnected() && inheritedEdits.isEmpty() && client.getPendingEditCount() <= maxPendingCount;
    }

    void submitOperation(Operation operation, Consumer<EditResult> callback) {
        unsentOperations.add(operation);
        client.submit(operation.action(), callback);
    }

    /** Sends the edit that precedes the latest by {@code age} again, whether or not it was answered. */
    void resendEdit(int age) {
        if (sentEdits.size() > age) {
            sendEdit(requireNonNull(sentEdits.get(sentEdits.lastKey() - age)));
        }
    }

    void switchGateway() {
        client.reconnect();
    }

    void close() {
        client.close();
    }

    int getConfirmationCount() {
        return confirmationCount;
    }

    /** Returns those of the player's record, the site's chests and the chunks in view that have arrived. */
    Map<Holder, HolderView> getViews() {
        return views;
    }

    @Override
    public int getGatewayCount() {
        return loop.getGatewayCount();
    }

    @Override
    public Connection connect(int gatewayIndex, Handler handler) {
        connection = loop.connect(gatewayIndex, handler);
        return connection;
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        if (!hasLoggedIn) {
            hasLoggedIn = true;
            history.logins().add(new Login(clientIndex, playerId, welcome.getLastSequenceNumber(), startMillis));
            if (predecessor != null) {
                inheritedEdits.putAll(predecessor.unansweredEdits.headMap(welcome.getLastSequenceNumber(), true));
            }
        }
        inheritedEdits.values().forEach(this::sendEdit);
    }

    @Override
    public void onEditSent(Edit edit) {
        sentEdits.put(edit.getSequenceNumber(), edit);
        unansweredEdits.put(edit.getSequenceNumber(), edit);
        var id = new EditId(playerId, edit.getSequenceNumber());
        history.requests().add(new Request(clientIndex, id, unsentOperations.remove(), System.currentTimeMillis()));
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        for (ChunkSnapshot snapshot : frame.getChunkSnapshotsList()) {
            Holder chunk = Sites.getChunk(snapshot.getChunkX(), snapshot.getChunkZ());
            applyBlocks(chunk, snapshot.getVersion(), true, listBlocks(snapshot));
        }
        for (ChunkVersion confirmed : frame.getConfirmedChunksList()) {
            confirmationCount++;
            applyBlocks(
                    Sites.getChunk(confirmed.getChunkX(), confirmed.getChunkZ()),
                    confirmed.getVersion(),
                    false,
                    List.of());
        }
        for (ChunkDelta delta : frame.getChunkDeltasList()) {
            Holder chunk = Sites.getChunk(delta.getChunkX(), delta.getChunkZ());
            applyBlocks(chunk, delta.getVersion(), false, delta.getBlockChangesList());
        }
        for (ContainerUpdate update : frame.getContainerUpdatesList()) {
            applySlots(
                    requireNonNull(chestsByPosition.get(update.getPosition())),
                    update.getVersion(),
                    update.getIsSnapshot(),
                    update.getSlotsList());
        }
        for (PlayerUpdate update : frame.getPlayerUpdatesList()) {
            applySlots(
                    new Holder(Kind.PLAYER, playerId),
                    update.getVersion(),
                    update.getIsSnapshot(),
                    update.getSlotsList());
        }
        for (EditReply reply : frame.getEditRepliesList()) {
            if (reply.getOutcome() != Outcome.RETRY) {
                unansweredEdits.remove(reply.getSequenceNumber());
                inheritedEdits.remove(reply.getSequenceNumber());
                var id = new EditId(playerId, reply.getSequenceNumber());
                history.replies()
                        .add(new Reply(
                                clientIndex, id, reply.getOutcome(), reply.getReason(), System.currentTimeMillis()));
            }
        }
    }

    private void sendEdit(Edit edit) {
        requireNonNull(connection).send(ClientFrame.newBuilder().addEdits(edit).build());
    }

    private static List<Integer> listBlocks(ChunkSnapshot snapshot) {
        var terrain = Terrain.wrap(snapshot.getTerrain().toByteArray());
        return Stream.concat(
                        IntStream.range(Sites.FIRST_CONTENDED_BLOCK_INDEX, Sites.END_BLOCK_INDEX)
                                .filter(index -> terrain.getBlock(index) != 0)
                                .mapToObj(index -> (terrain.getBlock(index) << 16) | index),
                        snapshot.getBlockChangesList().stream())
                .toList();
    }

    private void applyBlocks(Holder holder, long version, boolean isSnapshot, List<Integer> blockChanges) {
        if (!Sites.isInView(playerId % Sites.COUNT, holder)) {
            // A new player can receive chunks around the spawn point before its first move takes effect.
            return;
        }
        var slots = new ArrayList<Slot>();
        for (int change : blockChanges) {
            int index = change & 0xffff;
            int type = change >>> 16;
            boolean isInCrater = index >= Sites.FIRST_CRATER_BLOCK_INDEX;
            if (index >= Sites.FIRST_CONTENDED_BLOCK_INDEX) {
                var block = Items.newBuilder()
                        .setType(type)
                        .setCount(1)
                        .setUniqueId(isInCrater ? Craters.getShellIndex(index) : index);
                slots.add(Slot.newBuilder().setIndex(index).setItems(block).build());
            }
            var account = new Account(holder, type, index);
            if (index >= Sites.FIRST_MARKER_BLOCK_INDEX && !isInCrater && observedMarkers.add(account)) {
                history.markerObservations()
                        .add(new MarkerObservation(account, isSnapshot, System.currentTimeMillis()));
            }
        }
        applySlots(holder, version, isSnapshot, slots);
    }

    private void applySlots(Holder holder, long version, boolean isSnapshot, List<Slot> slots) {
        if (isSnapshot) {
            views.remove(holder);
        }
        HolderView view = views.computeIfAbsent(holder, _ -> new HolderView());
        slots.forEach(slot -> view.setItems(slot.getIndex(), slot.getItems()));
        history.observations()
                .add(new Observation(clientIndex, holder, version, view.getContentHash(), System.currentTimeMillis()));
    }
}
